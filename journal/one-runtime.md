# One node, one runtime

**Problem.** A process with many threads was several members of the cluster, each with a lease, a log and a link to
every other member, and each with *desks* through which more threads ran SQL
([one host, many threads](one-host-many-threads.md), [several members](several-members-in-a-node.md)). Two threads of one
process talked through a socket. Twenty-four nodes with default flags were 96 members with 4,560 links, and took 9 to 15 s
to start again after all were killed. One node of 24 threads did 80% of what 24 nodes of one did.

| Option | Verdict |
|---|---|
| One cache for the process, with latches, as in PostgreSQL | No hop within a node. But the state machines would no longer be those that the simulator runs, and a second design would be needed between nodes. Reasoned. |
| One state machine for each node, its pages on other threads | The transactions' thread is the old bottleneck. Reasoned. |
| **A state machine for each thread, and membership and links for each process** | Built. No protocol changed. |

A node is admitted with a run of incarnations, one for each *shard*. The supervisor holds the lease, on a thread that
runs no SQL. That deleted the desks, the copies of admission that they acted on, late entries into table locks, and the
watchdog's own renewals. [The README](../crates/app/server/src/node/README.md) has the result.

**Who reads a link.** With one link between two nodes, some thread must read for the others. A thread for the purpose would
add a wake-up to every hop, even with one shard. So the shards' threads share the links out among themselves, and any of
them writes.

**Logs stay with the shards.** One log for a node would mean fewer appends, but two more hops in every commit.

## Waking a thread is the hop

A queue in memory is nearly free while its reader is busy. But transactions that read make 5 to 15 hops in a row, so
their threads are often asleep, and each hop is then a system call, an interrupt and a cold start. We tried these on one
node of 24 threads (a 32-core AMD EPYC, a build without LTO, single runs of 3 s, 144 clients, thousands a second):

| | `journal` | `browse` | `orm` | `pgbench -S`, 24 clients | 192 clients |
|---|---|---|---|---|---|
| Wake the sibling | 14.0 | 11.2 | 12.5 | 59 | 195 |
| The same, resting 0.4 ms between rounds | 14.6 | 9.2 | 11.6 | 42 | 168 |
| The same, spinning for 30 µs before sleeping | 22.3 | 14.5 | 15.7 | 68 | 236 |
| *Borrow* a sleeping sibling's shard | 20.2 | 11.8 | 13.8 | 69 | 217 |
| Borrow, each thread pinned to a core | 22.3 | 12.3 | 14.4 | 71 | 225 |
| **Borrow, and answer before running SQL** (never resting) | 13.9 | 13.6 | 16.7 | 72 | 252 |
| For comparison, 4 nodes of 6 that borrow, answer first and are pinned | 13.9 | 9.5 | 13.7 | 50 | 175 |
| 24 nodes of one thread, with no relay | 15.1 | 9.3 | 12.7 | 52 | 139 |

The host took more time from the first, second, fourth and fifth rows than from the others, and `journal` mostly measured
the queue at its fee account. So only the larger differences count.

- **Resting loses** wherever transactions read. It stays only for when cores are short.
- **Borrowing** makes the sibling's round on the sender's thread. It had the least kernel time, and costs nothing when idle.
  Only small frames of operations are worth it: a scan is better spread over the threads, and an answer has to wake its
  client's thread anyway.
- **Answering first** sends twice in a round, so a thread does it only while its rounds reach few other nodes.
- **Spinning** gained about as much as borrowing, and took a fifth more CPU with few clients. It would take cores from
  the stores and the clients on a shared machine, so it was not kept. Nor was pinning, whose 4% was within the noise.

## What it came to

The same kind of machine, `419b471` and the new runtime alternately, 3 million accounts, `pgbench`, pipelined, 1,440
clients, three runs of 10 s. Each cell has thousands of transfers a second, with the p99 in ms. The new build also has
the day's other changes, but no profile to guide it. Every audit passed.

| | Before | Now, ids in blocks as before | Nodes' CPU, µs | Now, ordered ids |
|---|---|---|---|---|
| 24 nodes of one thread | 165 (16); 150 (19); 156 (16) | 146 (17); 127 (23); 153 (17) | 113; 153; 104 | 78 (31); 83 (30); 81 (31) |
| the same with no relay | | | | 67 (36); 77 (32); 81 (31) |
| 4 nodes of 6 | | 116 (29); 126 (26); 128 (26) | 123; 116; 118 | 51 (758); 52 (993); 88 (30) |
| 1 node of 24 | 108 (28) | 112 (30); 123 (28); 122 (27) | 111; 105; 108 | 78 (35); 79 (35); 93 (29) |

- **Missed: on payday, few large nodes are still behind 24 small ones**, which lost a little themselves. They had taken 94
  to 104 µs. We had expected queues in memory to save the kernel's third of the time, and they saved none: one node spends as
  long there as 24 with the relay. Our guess is that its rounds are short, so that wake-ups and log appends take the
  place of frames. It kept only 13 cores busy. Its threads are also not pinned, and share one scheduling group.
- **Not explained:** the waits of most of a second on 4 nodes with ordered ids.
- **Reads gained.** `pgbench -S` with 192 clients, one run of 3 s each: 271,000 a second on one node, 169,000 on 24, and
  253,000 on PostgreSQL 15.
- **24 nodes with default flags**, all killed under load, committed again after 1.7 s (one run). Of that, 1.3 s is the lease.
- **A long statement**, on two nodes of one thread. A sort, a loop, a slow `LIKE` and a huge parse delayed the other node's
  reads by 5 to 8 ms at most, and their own thread's by 4 to 59. But writing or indexing 300,000 rows delays both by 50 to 90 ms.
  Those are steps of the shard itself, thousands of installs at a time, and the watchdog can't shorten them.

**The relay stays.** With ids in blocks it keeps the kernel's time near 32 µs, and it gained more than a tenth
[when it was built](relay.md). A shard no longer knows of it, beyond saying which frames may go that way. With ordered ids only a
third of the requests are commits, which had turned it off. So it is now also taken by a *crowd* of short transactions. That
gained 0 to 16% above, and the kernel's time shows that it was still off for much of the run. So a thread with a crowd now
also rests, and does not answer first, both of which make its rounds reach more nodes. **That last change has not been timed on a
quiet machine.** On a busy one it took 5 to 17% less CPU in two single pairs of runs. Earlier, resting had taken 24 nodes with
ordered ids and no relay from 293 µs to 220, and their p99 from 31 ms to 25, at about the same throughput.

**A wrong guess.** Payday seemed to collapse on one node, to 4,000 a second. It was mostly `pgbench`: one process takes seconds to
log in 1,440 clients, and 24 processes don't.

[Later work](crowded-threads.md) found part of the cause, and measured what follows.

**Not tried: io_uring.** The kernel's time here is in the TCP stack and in waking threads, and little of it is in entering
the kernel, which is all that a ring would save on loopback. That is a guess from [an earlier profile](where-the-cpu-goes.md).
