# Attempts to break the mechanisms of 0.6

Someone who wrote none of them tried for about 45 minutes in all, with real processes of builds with assertions, on four cores that had much other work.
SQL was compared with PostgreSQL 18. *Held* means only that these attempts showed no breach. No rate was judged.

| Mechanism | Tried | Verdict |
|---|---|---|
| [Confirmations](../clocks-that-stop.md) | Machines were told apart by their boot ids. Ten freezes, each with 15 kinds of request: two nodes of one machine together, and one node that was cut off with its guarantor. 0.5 gave the old row to each kind of read. A commit in the first piece of a pipeline. Over 20 pauses and kills of peers, stores and the node, under cached reads. Three campaigns with 70 s of faults each. | **No stale answer.** A later change told a holder of advisory locks 57P01 for a request that had committed: [fixed](../bugs/unconfirmed-holder-was-told-to-retry.md). A paused peer cost a read 60 ms at most, and no error. A bare Parse or Sync is answered unconfirmed, which the manual now says. |
| [The stored time of day](../bugs/clock-went-back-after-a-full-restart.md) | 14 restarts with a clock 4.5 s ahead: kills, stops, two in a row, the stores too, and prepared and spilled transactions. | **Held** |
| Evictions in a row | 102 kills and pauses of five nodes in 4 minutes, most of them within a second of the last, with a checkpoint lag of 30 s and caches of 64 and 2 MiB. Each of 230,000 acknowledged commits was there, whole. | **No write was skipped.** But five seeds of the simulator broke an assertion about a newcomer's marks, which these runs missed. That is fixed, and they were not repeated. |
| [Other increments](../other-increments.md) | 12,000 transactions on 35 shapes of table, three of which refuse many: domains, triggers, policies, partitions, generated, added and dropped columns. 1,088 interleavings with deleters, changed keys and savepoints. 78,000 commits with kills, PREPARE, DDL and `deferred`; of 13,000 the feed's events were added up too. | **Held** |
| [`premises_after_waits`](../no-slow-mode.md) | About 1,100 random interleavings and 56 chosen ones, with the switch on and off. | **Broken in three ways, and fixed** before it was on. See below. |
| All six switches for hot rows | 29,000 transfers whose premises often failed, with kills, at round trips of 0 and 20 ms: mutexes, funds, reads after increments, ids and times in their holders' order, distinct UUIDs. Five campaigns. The 44 earlier reproductions of locks and fast paths, twice. | **No wrong answer.** One hang is not traced. |

Not checked: real hypervisors, clocks that drift, replication streams on a frozen node, and whether each of the five smaller switches acted in these runs.

## What told a second run from the first

1. It drew another `random()`, and so waited for another row while it kept the first one's lock. A transaction that locked in order got 40P01.
2. Statements from before the wait answered by a function, table or grant that had changed during it.
3. It lost its place at a second busy row, with its id and its time.

After the fixes all three were right, and 404 of 405 interleavings matched PostgreSQL. The other differs with the switches off too. A request that has not waited before still loses its place in the third way, which is a known issue.

## Every failure

- **A hang,** in one campaign with the six on. A minute after the faults had ended, one request was still unanswered, and the hot row's holder had been active for 10 s with no wait to show.
  The cores were so crowded that the cluster made five commits a second, among constant DDL. The record was not checked. With more room, the same seed passed with the switches on and off, which does not clear them.
  A hot row under constant DDL made 2,096 commits in 30 s with them, 2,159 without, and 2,460 on 0.5.
- **`known_follower_misses_ddl` once reached no verdict.** A waiter got an answer at once, and the script does not keep it. A demoted node's 57P03 would do that. Three more runs of 90 s did not show it.
- **A campaign with a backup failed its last restore.** All nodes had been killed, and the new folder was not complete, so the restore rightly asked for `--accept-loss`. The campaign does not know that question.
- **Two differences in an upsert's rights** are as old as 0.5. A column in the WHERE of a conflict's target needed no right to read it, which is fixed. A row that a policy hides gives 42501 though the update's WHERE is false, which is deliberate.
