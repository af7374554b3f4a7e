# Doubts that are not settled

[The known issues](../docs/known-issues.md) have been reproduced, and have tests. These have not, or seemed too slight. They are where to look next.

## Read in the code, and not reproduced

- A segment that is stored while its note is only owed keeps the cluster's own next series out of its place, if the cluster or the backup dies before the note
  commits. The backup then refuses, and nothing is lost. Eight full stops, most of them just after pausing a node or two stores, did not show it.
- An INSERT of two or three rows with ON CONFLICT, which has assumed its keys free, holds an earlier row that conflicts while it waits for a later key. PostgreSQL would not. A larger one was seen to, and no longer does.
- On 46 machines payday with ordered ids did 96,000 a second, where `0e0e9ad1` did 160,000 on 48 others. The suspects are the larger batches of tails, the coordinator's thread without clients, and the wait for an empty sequence.
- One pair of runs of pipelined payday gave 97,000 a second with [waivers](unread-indexes.md) and 121,000 without. Runs of one build have differed as much.
- `simulator --seed 3040079 --stack full --chains` failed on `a81c1669`: a commit got 53100 while one store was full and another cut off. The manual allows that, but `lacks_space` counts only a dead store as away.
- An import's rehearsal refuses a function whose `record` has one field with different types on two branches. That one was seen, and is left.
- A commit waits a second at most for its installs. A split that takes longer could still let SKIP LOCKED
  [pass a free row](bugs/taker-passes-a-row-that-was-put-back.md).
- If a failed writer's last batch commits after its note was swept, some rolled-back intents stay. That would waste space, and change no answer.
- A store that is upgraded on a full disk has no witness file, so a bad sector would end it at each start.
- A fatal error's last message may keep a process from exiting, if its standard error has stalled.
- An operator's command has no time limit on the first lookup of a name that never resolves.
- A long query string of nothing but SET or LISTEN may not heed a cancel.
- Near the memory limit, very many prepared statements, portals or channels may slow each statement of their connection, as
  [savepoints did](bugs/savepoints-were-weighed-one-by-one.md).
- A transaction that drops partitions in several statements, the newer first, may deadlock with a query that reads them all. One DROP TABLE closes them in the queries' order.
- A query whose parameters choose a partition that is rewritten after the query has begun to answer may get 40001.
- `LOCK TABLE ... IN SHARE MODE` keeps out a second such lock, which PostgreSQL admits.
- REASSIGN OWNED passes over other connections' temporary objects.

## Seen, and judged harmless

- `lastval()` answers after only a `setval`, where PostgreSQL fails.
- A timeout of 1 s came after 2.0 s for a view with an IN list of 120,000 items, and after 2.7 s for a literal array of two million timestamps.
  A CHECK with such a list got 53200 at `--memory-mib 500`.
- A duplicate INSERT does not wait for a holder of FOR UPDATE that has changed only other columns.
- Under REPEATABLE READ, a foreign key's check passes after another unique column of the parent has changed. PostgreSQL gives 40001.
- A failed INSERT of several rows leaves a larger gap in its sequence than in PostgreSQL.
