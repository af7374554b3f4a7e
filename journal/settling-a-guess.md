# A guess that is refused settles, and never starts again

**Problem.** A short query [read at a guess](reading-at-a-guess.md), and started again if an owner refused. So it could have no
effect, not even a call of a STABLE function, and a second way of running a query existed only to throw rows away. The proposal was to
give every statement a read timestamp from its start, as CockroachDB's uncertainty interval does: on a refusal, validate and move to a real
snapshot, *or else restart*. All special reads were then to go.

**No restart is needed.** A read at a guess waits for every stamped writer of its keys. So the next change to those keys is stamped after the read, and
thus after the statement began. The timestamp just before the first such change has every commit that the statement must see, and all
that it has read still holds there. Validation can't fail: it only says how far back the real snapshot must go (`Request::Rewind`).

`crates/testing/models/src/guesses.rs` checks that in 2.9 million states, and fails without each of eleven safeguards. Three were not in the proposal:

- It must be the *first* change, and the check must wait for installs that are on their way.
- Keeping the versions that the guess sees is not enough, and not needed. What must be kept is every *later* version, since the snapshot may land on any.
  So a guess holds back all pruning, as a young snapshot does, and is settled after 16,384 steps of work.
- The real snapshot must be taken before the validation, and not beside it. That one is reasoned, and the model has no other order.

**What changed.** A view settles by itself: on a refusal, before any other request of its transaction, at the gate, and when DDL has come.
Queries that call STABLE functions now guess, and so do the functions when they are called alone. Scans that start side by side, as those of
a nested loop or of a list of ranges do, never worked at a guess: the node took the guess for a snapshot that had been lost, and each was asked again by itself.

## What did not go, and why

Round trips in a row, counted from the code and not measured. The rule was that frames must not rise.

| Statement | Today | With a read timestamp only |
|---|---|---|
| One row by its key (`ReadLatest`) | 1 | 1 if it is calm. A hot row is always newer than the guess: 3, or 2 once the habit gives up. |
| Lock one row by its key (`Incumbent`) | 1, also when it waits | 1 if it is free. Else the try, the snapshot and the wait: 3, on just the rows where holds must be short. |
| Lock a list of keys (`lock_listed.rs`) | 1 | The read and the locks: 2 |
| The same by a unique key, while premises are open (`Glance`) | 1, often local | A read must first turn the premises into locks, and wait for predecessors: 1 more, and no chain |
| Scan, then lock or write | Snapshot, scan, lock: 3 | 2 if no row is busy, and else 5 |
| `SELECT post(...)` | No snapshot | A rule at run time can't know that the view will never read, so it would take one |

So `plan/moment.rs` stays too: it says whether a statement will read again, which only its plan knows. Only the fifth row could gain. It needs a
first try at each lock that does not wait, and was not built.

## Cost

A refusal costs the snapshot, the rewind and the read again. It used to cost the snapshot and all reads again. In `browse` and sysbench one
transaction in 100 to 200 is refused, so their frames don't show it either way.
