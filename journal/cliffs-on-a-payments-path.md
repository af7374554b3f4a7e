# Cliffs on a payment's path

Statements like those in public reports from people who run ledgers were right here, but some were far slower than their neighbours, or failed needlessly.
The times are from a busy machine, three nodes, and a build with assertions, so only their ratios count. [Queues](taking-from-a-queue.md#a-queue-with-further-conditions) have their own entry.

## A SERIALIZABLE insert beside its parent's balance

**Problem.** 40 to 46% of such inserts failed, against 5 to 6% in PostgreSQL. The foreign key's lock noted its whole row as read.

**Chosen** (`unread_parents`): the check counts as a read only if it fails, or if a savepoint undoes it. All that it learns is that the row is there, and its key share keeps that
true until the commit, where a writer has its place. We did not validate the parent's marks of deletion at the commit instead: the lock already rules those out.

Beside two clients that change the balance without pause, 1,289 of 1,351 inserts failed, and now none of 1,413.

An undone check is validated only for a writer. It found the snapshot's row, so a transaction that ends with no writes needs nothing more.

## Bound lists

**Problem.** `payee = ANY ($1)` searched 2,000 values from the start for each row, since only the planner sorted lists.

| Option | Verdict |
|---|---|
| Make the list a subquery, which runs once | Owners could no longer filter by it, and statements by key would lose their short path. |
| Compute it as one more parameter | Every path that evaluates a plan would have to know, and errors would come too early. |
| **The evaluator keeps each long list, and sorts it at its eighth search** | Built (`query/src/lists.rs`). It also serves a subquery's array and an outer row's. What goes to the owners is sorted once. |

100,000 rows take 17 ms, and 20 with constants.

A second list on a key was used only if both lengths were in the text. Now the plan asks for the lengths, and is kept only for runs with about the same.
More than 1,024 combinations are used too, if each spares eight rows. 80 keys of 320,000 take 1.6 ms, and 1.0 with constants.

## Negations, and ORs with a subquery

A scan's conditions lose their NOTs and truth tests before keys are sought (`plan/negation.rs`). That is not done while folding constants, which would also respell
stored expressions. An OR may hold a subquery, a setting or a STABLE function, if that reads no column of the scan. Both now take as long as their twins, 0.2 to 0.6 ms.

## Ranges, `ctid`s and staging tables

| Statement | What it does now | Time, and its twin's |
|---|---|---|
| `booked <@ tstzrange($1, $2)` | The range's ends bound the key, and an open end is the type's least or greatest value. | 0.4 ms, 0.3 |
| A purge by `ctid` | Up to 65,536 of them are read as keys, as an inverted index's matches are. | 2 to 3 ms, 2.8 |
| A join with a table that has no committed row | If it is temporary, or the transaction has written it, it counts as that many rows, in three sizes. Any other still counts as large, since others may be filling it. | 0.7 ms, 0.2 |

## A batch of guarded inserts

**Problem.** Each `INSERT ... WHERE NOT EXISTS` settled the last one's premises, took a snapshot and read its key: three round trips a row.

| Option | Verdict |
|---|---|
| Rewrite it as ON CONFLICT DO NOTHING | Wrong. That waits for a concurrent insert and then skips, where this fails, and it draws and checks a row that the guard keeps out. |
| Read the keys of the whole pipeline ahead | The session would have to bind messages before their turn. |
| Assume the key absent, and only try all the transaction's premises | A hot account in the same transaction would then make it run again. |
| **Assume that the key has been free since the transaction began** | Built, as `guarded_inserts`. That premise exists, and waits only briefly. |

It is the read that is assumed, so EXISTS, an anti join, a left join and `count(*) = 0` are alike. A statement that has found a row lately, or has not written the key that it looked for, reads.

If a rival's insert of the key commits during that brief wait, the second run sees its row and inserts nothing, as if it had arrived a moment later. After a longer wait it gets 23505, as in PostgreSQL.

Our first build gained nothing: the statement still settled all premises as it began, since its plan reads a table. Now 300 rows take 10 ms, against 60 before, and 7 with ON CONFLICT.

## A check for each row

**Problem.** A deferred trigger that adds up an entry's lines took a round trip for each line, with the batch's locks held.

| Option | Verdict |
|---|---|
| Run the calls side by side | They share a session, and the order of notices and errors would change. |
| Find the keys in the function's plans | It needs to know where each variable comes from, through nested calls too. |
| **Watch what one call reads, and find its row's fields in those keys** | Built, as `foresight`. The same keys are then read for the next rows, together. |

The calls run in turn, as ever. While all that they do is read, they share one snapshot, since no one can tell them from calls that took no time. A wrong guess
costs only its read, and reads that were of use earn the right to make more. It serves AFTER triggers that are not deferred too.

The checks of 1,200 lines take 45 ms, against 160. What is left is the calls' own work, with no one hot spot. So the batch still takes 2.4 times as long as without its checks, where PostgreSQL needs 1.5.

**Left.** The rows behind an index's committed entries are still fetched call by call, and so are keys that are computed, such as `lower(NEW.name)`.

## What a second reader tried

Nothing here gave a wrong answer, so the three switches are on. All runs had two nodes, and no faults.

| What | How |
|---|---|
| `unread_parents` | 4,600 interleavings, most of them a write skew through a parent that a check had locked, with savepoints, handlers, upserts and MERGE. The committed transactions had to give the answers of some serial order on PostgreSQL. Under REPEATABLE READ that checker fails within seconds. Its only two alarms were a 40001 that a savepoint had caught, as with the switch off. |
| `guarded_inserts` | 2,000 interleavings with rival inserts, deletes and `lock_timeout`. Each came out as with the switch off, or else as on PostgreSQL. The second run after a brief wait is the later arrival that the manual describes for every insert. |
| `foresight` | 150 random triggers that read and write, against PostgreSQL. And 18 ways for a call to learn of another's commit, such as locks, sleeps, sequences and refused writes, after each of which it saw that commit. Only a call that just computes may miss one, for half a second. |
| Lists, negations, ranges and `ctid`s | 32,000 random conditions, against PostgreSQL. That folds a constant unbounded or empty range, and then gives a truth value for a NULL. We give NULL, as it does for the same range from a subquery. |

## Not done: many old snapshots beside busy rows

With about 70 readers, each at its own snapshot, a leaf whose rows all change runs out of its 512 KiB of old versions. Raising that only moves the edge, and makes each image
of the page dearer. It wants old versions kept as differences, or apart from the page.

A budget of 4 MiB was tried, and dropped. Nine clients updated single rows of a table of 400, beside readers that each saw other versions of all rows. These are single runs of a build with assertions.

| Readers | Failed, with 512 KiB; with 4 MiB | Nodes' µs for a commit | Stores' bytes for a commit |
|---|---|---|---|
| 0 | 0; 0 | 262; 238 | 206; 199 |
| 120 | 64; 0 | 243; 231 | 224; 244 |
| 500 | 444; 40 | 245; 615 | 232; 4,820 |

The last run also took 16 s for 3, so it saw more checkpoints. The limit is there to keep readers from doing that to payments.
