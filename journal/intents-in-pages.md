# Intents belong to the page

**Problem.** [Intents were rows](big-transactions.md) that only the transaction layer understood. So each row was locked, logged and installed twice, and each shortcut
needed a rule for them. They had 24 bugs, more than any other mechanism, and two known issues that no local fix reached.

| Option | Why not |
|---|---|
| A new kind of `Change` in logs and deltas | Every stored form changes, for nothing that a tagged `Put` can't say. |
| Keep the intent in the row's place, and have the owner rewrite it | A replayed increment would land on an intent. The row's timestamp would have to go back, and replays rely on it. |
| The asker finds the outcome, and asks again | That is the old design with more messages: every kind of request needs its own retry. |
| The commit tells all owners | Evicted pages and dead nodes still need a way to ask, so there would be two. |
| **Intents beside the rows; the owner asks, and makes an unlogged install** | Chosen. All that reads a leaf stays as it was, behind one gate. |

**Wrong guesses, on paper.**

- *A free outcome key with no row means "aborted".* Not on a standby, nor between a replay and the relocking. I first had the cache read the standby's mark and watch
  the recovery. Writing a row for a failure too is simpler, and nothing is then destroyed without a durable reason.
- *A backup needs nothing new.* A commit just after a piece's snapshot lets the owner resolve the intent before the scan arrives. The piece then has the old row, and the log may begin
  after the intent. So a leaf remembers its last resolved commit, and refuses such a scan.
- *Marks can be made when their row is resolved.* A split can fall between a key and its mark.
- *Old intents can be resolved like new ones.* An old restore wrote outcomes last, above later writes of the same keys. Hence the rule that an intent which is overwritten before its commit is void.

**Found by the simulator,** in 11 of its first 95 seeds: a batch that failed released its own locks, but not those that it had taken over in its writer's name.

**What it costs.** An operation on a key with an undecided intent waits for an inquiry, as its transaction did before. A page with intents has no read copies. Locks from before the first
spill are now spilled too, so they also outlast a rollback to a savepoint.

**A rule that was taken back.** At first, any leaf loaded with intents from an earlier era was written before use, against a missed retirement. But a batch may be what has
filled the stores, and a recovery would then need room for all its pages. Now a leaf is retired only once its resolution is stored.

## Measured

CPU of all nodes, in µs a row: during the statement, plus the next 12 s less that of an idle cluster. A million rows of about 90 bytes, with a primary key only. Four nodes of one thread
and their stores shared four cores of a busy machine, built without LTO, one run each. The second build also has the new executor, so only the second terms are this change's alone.

| | `a10f0c9d` | Now |
|---|---|---|
| UPDATE | 15.4 + 15.7 | 11.3 + 2.2 |
| DELETE | 15.4 + 12.6 | 14.9 + 3.7 |
| INSERT ... SELECT | 24.0 + 12.4 | 14.7 + 2.2 |

An INSERT first took 20, because each lock on the tail looked through all the page's locks for stand-ins.

**Not done.** A leaf's intents are installed by one operation, but its rows are still locked one by one beforehand. The profile is flat, and more than half of it is on the writer's thread:
each row has a slot, an item and a held lock. To skip those, a statement would have to write without locks, on the premise that its leaf is unchanged since the snapshot, and redo the rows for which that fails.
The doubled queue of tiny spilling transactions in the simulator still outlasts its 40 s.
