# Passing on a hot row before its writer commits

**Problem.** `benchmarks/ledger`'s `journal-hot` reads each balance that it writes, and every transfer touches one of a
few accounts. On 24 nodes it did 850 transfers a second, where PostgreSQL does 2,200. Counting hops showed why: a writer held
the row from its grant, through its other locks, its timestamp and a sync, until its install, and the next grant was one more
hop. That is over a millisecond, so one row could never take more than about a thousand a second, and each node that we
added made the hops longer. Escrow doesn't apply, since the entry records the balance.

The protocol and its argument are in [the node's README](../crates/compute/node/README.md). This is how we got there.

## What travels down the chain

| Option | A link of the chain costs | Verdict |
|---|---|---|
| Unlock when stamped ([the old way](unlock-when-stamped.md)) | grant, the other locks, timestamp, release: 6 hops | Kept for increments. It can't give a value to a reader, since the value isn't durable. |
| *Offer* the row at the start of the commit | grant, the rest of the SQL, offer: 2 hops and every other lock | Built. It works for any SQL, and is what a row falls back on. |
| *Forecast* the row with the lock request | nothing: the owner applies the edit, and grants the next at once | Built, and the usual case. |
| Run the rest of the transaction at the owner | nothing | Not built. Two hot rows have two owners, and the owner would need the session. |
| Log a record with holes, which the owner fills | nothing | Not built. The value is in the keys (`PRIMARY KEY (account, version)`), in CHECKs and in branches of PL/pgSQL, so holes would be a second evaluator. |

The thing that made forecasts cheap to trust is that **they need not be right**. The writer's node compares the bytes that it
really writes with what it offered, and only then confirms the offer. So the SQL layer may forecast whatever is likely, a trigger
may change the row afterwards, and the worst outcome is that followers run again. A row whose forecasts often fail stops using them.

**How much could holes gain?** We measured their ceiling with a stand-in that sends the same messages and skips the hard part. It adds to
the hot account blindly, as holes would, and writes its entry under a key that doesn't depend on the row. So it has no provisional row and
no cascades, and the owner does none of the work that real holes would give it. Six nodes on eight busy cores, 96 clients, two
alternating runs of 4 s:

| | Values travel | The ceiling for holes |
|---|---|---|
| Transfers a second | 7,910; 7,564 | 8,240; 8,195 |
| Round trips in a row; operations | 6; 14.2 | 5; 14.2 |
| The same, when one transfer in a hundred rolls back after its update | 5,621; 5,643, with 0.28 reruns a transfer | 7,976; 8,456 |

So holes could gain 4 to 8%, or 40 to 50% where rollbacks are common, and only for SQL that never looks at the value.
[Rehearsals](rehearsals.md) serve the SQL that does.

## Where a chain's commits are logged

| Option | Verdict |
|---|---|
| In the log of the row's owner | Our first design. It fails on paper for a transfer between two hot accounts: its record must follow one record in each of two logs. |
| Each in its own log, naming what it depends on | A follower then waits for its predecessor's sync and one more hop, or else recovery must work out which records of *live* logs count. The first is the old limit again. The second breaks "a record in a log has committed", on which replay, backups and standbys all rest. Not built. |
| In one log, the coordinator's | Chosen. It also gives the timestamps, so ordering, stamping and appending are one step, and a whole chain shares a sync. |

The cost is that one thread logs every commit that follows another. That limits chained commits to what one shard can append,
and commits that follow no one don't go there.

## Numbers

Transfers a second on 24 nodes, 300,000 accounts, a quiet 32-core machine; single runs of 4 s, so only the large steps mean
anything. [docs/benchmarks.md](../docs/benchmarks.md) has the careful ones.

| | `journal-hot` | `journal` |
|---|---|---|
| 419b471, as measured for the redesign | 850 | 0.8 to 0.9 × PostgreSQL |
| with chains (9718a78) | 15,485 | 14,937 |
| the same, one node of 24 threads | 25,325 | 30,395 |
| PostgreSQL 15, one copy | 2,200 | 15,869 |

`journal-hot` ran as fast as `journal`: the hot row had stopped being the limit. What limited both is that a transfer makes
several round trips in a row, about 23 socket writes in all, and that is why one node did twice as well as 24. Then
the relay took such transactions too, busy tails were split ahead, and the build used a profile: `d815d4f` does 41,036 to
44,093 in `journal`, and 28,627 to 33,511 in `journal-hot`.

**On separate machines** (48a93c8; five nodes of 4 cores, since twelve could not be had; round trips of 2 ms or more; three
alternating runs of 10 s, audited), `journal-hot` with 400 clients did 4,883, 3,799 and **3,288** a second. PostgreSQL on one such
machine, with 24 clients, did 687, 931 and 573. Neither kept to 20 ms: our p99 was 1.2 to 2.2 s, and PostgreSQL's 0.1 to 0.2.
With 1,000 clients we fell to 765. We suspected cascades, and the counters showed none; each commit made two calls for its id, and
the waiters were on no table's row. That fits the stampede to restock a sequence, which 2c3aa3e has since mended. The runs were
not repeated. On one busy machine, 1,200 clients still have a p99 of 1.4 s.

## Three more things that the ledger styles needed

- **Updates by unique key, without a snapshot.** `UPDATE ... WHERE name = $1` took a snapshot, read the index, read the row, and
  locked it. Now it glances at the index, locks the row, and checks that the row has that key.
- **`SET x = constant` is an edit**, as an increment is. `touched` adds `updated_at = now()` to a blind transfer, which made the
  whole update an ordinary lock. Edits are applied in timestamp order, so the last commit's value stays, as it should.
- **Late claims.** An insert's key was claimed with the next request that happened to go out, before the early timestamp was asked for.
  Claiming it with the commit raised the share of `journal`'s commits whose early timestamp holds from 0.2 to about 0.75.

## Wrong guesses, and what the checks found

- We expected interactive transactions (`orm`) to gain too. They hardly do: an answer that goes to the client must be durable, so
  a follower waits at each statement. Letting one statement follow *midway* took lock waits from 5.1 to 4.1 a commit.
- A draw from an ordered sequence could overtake its predecessor's, so that "the latest entry by id" was not the latest. Draws of
  followers now wait at the sequencer (`sql-follower-draws-first.patch` plants that again).
- A follower whose node was evicted during its commit got 08007, **together with its held-back output**, which showed a balance that
  never became durable. The argument had covered success and failure, and not "unknown". The simulator found it with SQL clients
  (seed 200398). Such a connection now ends, and its output is taken back.
- The simulator's oracle didn't know that a later `SET` hides an earlier one, and failed seed 349 of `--chains` for a right answer.
