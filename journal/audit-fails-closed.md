# The audit trail fails closed

**Problem.** A stalled or full log [lost records](bugs/audit-trail-failed-open.md), and the statements went on. But no thread may wait for the log, since it serves other sessions and pages.

| Option | Why not |
|---|---|
| Block in the writer, as PostgreSQL does | One stalled pipe stops a shard, and with it the cluster |
| Wait for room at the start of each statement | With `pgaudit.role` set for a database, payments that need no record would wait too. One procedure can also make any number of records |
| Hold 16 MiB, and wait only beyond that | A node that is killed in the stall loses the records of reads that were answered, and one role can fill the room of all |
| **Wait where each record is made, until it is written** | Chosen |

Each hook that can make a record returns a `Clearance`, which must be awaited, and which costs nothing where there is none. The thread waits for 1 ms, which a healthy log needs at most.
Then the session polls alone, so timeouts and cancels work. The cost was not measured.

Lines of DDL and of denials are written for everyone, and after the fact. They are held, so that an operator can still lock a role out in a stall. Each login role has 4 MiB for them and for
the records of statements that gave up. Beyond that its DDL waits and fails, and its denials become ordinary lines with only the user's name.

Transaction control and DISCARD wait but don't fail. A pool ignores a failed reset and hands the session on, and a transaction manager gives up a branch for an error that it does not know.
The reads and writes before them were recorded.
