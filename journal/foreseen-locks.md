# Foreseen locks: built, and left out

The commit "Take the locks of a large write's next rows together, without waiting" has the code and its tests. It came too late to be audited, so the next commit reverts it.
It passed the differential and generated tests with spills and workers forced on, and 280 fresh seeds with `--spills` over three of its versions.

**The problem.** An upsert of 14,542 rows took over 148 s on overloaded cores. Only a row's own lock was taken in batches. Each unique entry, each stronger lock and each look for children cost round trips of its own.

| Option | Why not |
|---|---|
| Wait for all those locks in one request | Their order would differ from one row at a time, and a wrong guess would wait for a key that is never needed. |
| Try them, and keep those before the first busy one, as ON CONFLICT did | It stops at the first conflict, and a wait that no one foresaw still holds the rest. |
| **Try them all, and let the transaction give back the unneeded ones before any wait or spill** | Chosen. The statement may then guess freely. |

Milliseconds for 10,000 rows, on four nodes that shared four cores of a busy machine. One run each, so differences under two times are noise. The changes came in one build, and each is shown by the statements that it was for.

| Change | Statement | Before | After |
|---|---|---|---|
| Foreseen locks for writes | UPDATE of a unique column; of the primary key | 3,972; 1,316 | 337; 209 |
| | An upsert that sets a unique column; one by a second key; DO NOTHING | 1,464; 894; 377 | 221; 178; 92 |
| The same for queries, from the ninth row on | FOR UPDATE with LIMIT; in a WITH | 708; 686 | 98; 166 |
| Children are looked for together | DELETE of parents; without an index; with CASCADE | 3,333; over 4,000; over 4,000 | 204; 279; 773 |
| AFTER triggers don't stop reading ahead | INSERT; MERGE | 2,268; 898 | 114; 261 |

It also hires no workers for fewer rows than must first be spilled. The bank's `salary` took 680 to 780 ms with them and 520 to 610 with `max_parallel_workers = 0`. The new rule itself was not timed.

**Wrong guesses.** That no one can tell if an INSERT with AFTER triggers reads ahead: two writes of one statement share a queue, and a scenario showed their order changed.
And that FOR SHARE of many rows was quadratic: 10,000 take 0.05 to 0.07 s, and 600,000 take 4.

**Left.** The simulator has no planted bug for this. One that gives back needed locks was not found in a minute: its batches have no second unique key, and don't race for keys.

Two parts that only widen existing batches were kept: checks look for children together, and an INSERT with AFTER triggers reads ahead.
