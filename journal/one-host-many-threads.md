# One host, many threads

**Problem.** A node with several threads was slower than with one. At first every event loop called
the host under one mutex, about a dozen times a transfer. I expected that to cost a little. With one
node, four threads and 240 clients, each SQL thread was scheduled 8,000 times a second for 7,600
transfers, and no thread was busy half the time: they were queueing for the lock.

**Options.** Only the last was built.

- Queue requests and replies, and keep the lock for the rest. That leaves `begin` and two or three
  table lock entries in each transfer waiting for a lock that the first loop nearly always holds.
- Enter table locks optimistically, and fail the transaction if one had closed. DDL would then give other
  clients errors that PostgreSQL doesn't.
- Give each loop a copy of what it needs to begin and to enter, and have the node count who is inside
  a closed table lock only after every copy has been replaced (`compute/node/src/transactions/admission.rs`). The first loop
  then has the host to itself, and the others trade batches with it (`app/server/src/node/desk.rs`).

**Result.** One node, 300,000 accounts, 240 clients, data in memory, one 4 s run each on a machine
that other work kept 80 to 100% busy. The two builds also differ by other commits.

| | transfers a second | first loop busy |
|---|---|---|
| one mutex, 4 threads | 7,600 | 46% |
| desks, 1 thread | 12,600 | 78% |
| desks, 4 threads | 23,000 | 94% |
| desks, 8 threads | 19,800 | 88% |

**What limited it then** was the first loop, at about 41 µs a transfer in that run. Threads beyond
four add nothing to payday, so the default stops at eight, which leaves room for heavier SQL.
Four nodes need 27 µs or less to reach 150,000 a second, links included.
That was answered by [several hosts in one process](several-members-in-a-node.md), and the limit of eight went.
