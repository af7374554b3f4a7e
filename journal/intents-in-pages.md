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
