# The node is the unit

**Problem.** Channels, heartbeats, barriers, links for logs and read copies were all per shard. With 24 nodes of 4 threads a transfer made 14.5 socket
writes, ten times as many as with 24 of 1, and cost 5.5 times the CPU that it did with 8 shards. Six nodes of 4 threads sent as many frames as 24 of 1.
384 shards [did not start](bugs/many-shards-never-start.md).

**The floor.** A pipelined transfer makes 8 operations elsewhere, however many shards there are, and costs 116 µs at 8 shards, with 0.45 writes and 0.17
sleeps. More shards need add only what comes of thinner batches: writes, and sleeps, each of which also leaves a cache cold. On machines with a core for each
thread, a node need write no more often with 32 threads than with one. On one 32-core machine, 96 threads have six clients each, and must
wake at least twice for a transfer: for its client, and for its commit. At the 50 µs or so that a sleep costs there, all told, that is twice the cost of 8 shards.

## What was built

| Change | Why it is safe |
|---|---|
| Buckets go to nodes, 65,536 of them, and are worked out when needed. Other bits of the hash choose the shard. | It is still a function of the view and the page. Weights use `libm`'s logarithm, which is the same everywhere. |
| One channel for two nodes, with sections tagged by shard. Siblings move messages unencoded, except pages. | Mailboxes lose nothing. An acknowledgment now means only "in a mailbox", so a leaver pings each shard. |
| A broadcast crosses each link once. Barriers and reports are merged in the node, and the view is sent once, ahead. | A node speaks after its last shard, and so after all that they sent before. |
| Pace is judged for the node. Its threads gather their output. Only busy ones rest, and the others are borrowed. | Not a matter of safety |
| One link for a node's logs on each store, with frames tagged by shard | Logs, fences and stored formats are as they were. |
| One shard's copy serves its siblings. An owner holds the copy for its own node. | A copy is listed only while its holder has the right. |
| Copies and outlines outlast a join or a leave | No message is lost within an era. |

## All of it, on a quiet machine

32 cores, plain release builds, `benchmarks/run CASE --shape SHAPE --with 'seconds=2 warmup=1 accounts=200000 clients=N'`. Before and after took turns three times.
A cell has the median and, in brackets, the worse run. The machine's cores waited for its host for 13.7, 1.3 and 2.0 s in the runs before, and 7.3, 0.9 and 1.2 s in those after,
of about 1,500 s of CPU each. The first pair was the worse in most rows. Nodes wrote once a round then, and thin commits did not yet go to the sequencer's log; the next section has what followed.

| Case, clients, shape | Nodes' µs | Frames | Socket writes | A second |
|---|---|---|---|---|
| `payday` 600, 8x1 | 123 (137) → 117 (125) | 0.9 → 0.9 | 0.46 → 0.44 | 60,200 (55,000) → 61,600 (56,900) |
| 24x1 | 201 (213) → 191 (205) | 5.5 → 5.4 | 1.4 → 1.4 | 78,600 (70,200) → 87,700 (84,500) |
| 6x4 | 190 (205) → 176 (186) | 5.3 → 1.6 | 1.3 → 0.53 | 83,000 (74,300) → **67,800** (67,400) |
| 1x24 | 157 (160) → 135 (142) | 4.5 → 5.2 | 0.55 → 0.14 | 92,600 (88,000) → 101,500 (95,200) |
| 24x4 | 655 (719) → 414 (419) | 15.9 → 8.1 | 14.4 → 2.1 | 38,300 (32,200) → 45,200 (43,500) |
| `payday` 1,200, 6x4, no relay | 179 (182) → 165 (166) | 4.9 → 1.8 | 2.6 → 1.3 | 111,700 (110,400) → 112,500 (111,700) |
| `orm` 96, 24x1 | 1,384 (1,430) → 1,413 (1,421) | 19.9 → 19.6 | 22.9 → 22.4 | 14,500 (13,800) → 14,000 (14,000) |
| 6x4 | 1,120 (1,166) → 1,139 (1,139) | 19.4 → 13.7 | 16.5 → 12.9 | 16,300 (15,100) → 15,500 (15,500) |
| `browse` 144, 6x4 | 1,483 (1,528) → 1,452 (1,457) | 31.4 → 16.6 | 23.3 → 14.7 | 13,600 (13,100) → 12,900 (12,600) |
| 1x24 | 1,051 (1,066) → 921 (936) | 29.2 → 31.7 | 2.8 → 1.6 | 18,700 (18,100) → 21,600 (20,600) |
| `journal-hot` 288, 6x4 | 604 (620) → 549 (557) | 16.2 → 6.9 | 8.8 → 3.3 | 30,300 (28,900) → 28,400 (28,100) |

Between siblings a "frame" is one visit to a mailbox. Those no longer wait for a ride, so there are more of them, and they cost less.

## The pace, again

6x4 had lost a fifth of its rate at 600 clients, with cores idle: a hop waited for the write, for the reader's rest and for the owner's. Now a node
writes once a round for each core that it keeps busy, and threads that pass frames on rest half as long. The host took 10 to 33% of the time in most of
these runs (the cores waited 121, 264 and 402 s for it), so only one run of each counts, and the choice is not well founded. Measure it again.

| `payday`, 600 clients, 6x4 | Stolen | A second | Nodes' µs | Writes | The runs with much stolen |
|---|---|---|---|---|---|
| Before any of this | 11% | 60,300 | 227 | 1.4 | 56,700; 55,100 |
| A write for each busy core | 3% | 69,500 | 210 | 0.91 | 55,700; 51,100 |
| **And half the rest** (kept) | 0 | 89,000 | 186 | 0.93 | 44,200; 35,000 |
| Whole rests, no gathering | 1% | 74,000 | 210 | 1.2 | 40,500; 39,300 |
| A quarter of the rest, twice the gathering | 0 | 74,300 | 214 | 0.79 | 35,100; 34,400 |
| Borrowing threads that rest | 13% | 51,200 | 230 | 0.81 | 36,700; 34,700 |

Writing sooner also took 1x24 from 0.14 writes to 0.44.

## Epochs

24 idle nodes, in the same three noisy runs. Times are in ms, and for an epoch the longest that any node was closed.

| | `tidepool up` | A leave's two epochs | A join |
|---|---|---|---|
| 96 shards, before | 617, 375, 341 | 31 + 34, 26 + 31, 31 + 29 | 106, 42, 34 |
| 96 shards | 345, 306, 322 | 12 + 8, 5 + 5, 5 + 5 | 20, 16, 17 |
| 384 shards | 560, 498, 439 | 35 + 27, 39 + 35, 34 + 20 | 53, 48, 47 |

No one was evicted. Clients' waits under load were not measured.

## Each change by itself

`payday`, 600 clients, single runs on a machine with a load of 70 to 90. Trust the counts more than the times.

| Added, in order | 24x4: µs, frames, writes, sleeps | 6x4 |
|---|---|---|
| Before | 661, 15.5, 13.3, 4.1 | 227, 6.9, 3.7, 1.4 |
| Channels between nodes | 651, 12.3, 13.1, 4.0 | 198, 3.5, 2.4, 1.4 |
| Pace, and so the relay, judged for the node | 472, 10.4, 4.8, 6.9 | 166, 2.9, 1.2, 0.9 |
| Gathering for half a round | 424, 10.3, 4.1, 6.0 | 155, 2.1, 0.9, 0.8 |
| For a whole round | 378, 9.1, 3.4, 5.5 | 152, 1.9, 1.0, 0.7 |
| The same again, ten minutes later | 436, 10.1, 3.4, 5.3 | 167, 1.8, 1.0, 0.7 |
| Shared links for logs, and borrowing for answers | 397, 9.0, 2.5, 5.2 | 181, 1.8, 0.6, 0.7 |
| Only busy threads rest | 340, 8.6, 2.2, 3.4 | 170, 1.6, 0.5, 0.7 |
| That without borrowing for answers | 357, 9.2, 2.7, 4.1 | 175, 1.8, 0.6, 0.8 |

Shared copies took `browse` on 1x24 from 35.3 frames to 30.8, and changed nothing on 6x4, in three seconds of a workload that writes what it reads.
What keeping copies and outlines saves was not measured.

**Wrong guesses.** Merging the channels did almost nothing for 24x4 by itself: a thread with six clients has one message for a node, so there
was nothing to merge until threads waited for each other. And resting every thread of a crowded node added more sleeps than it saved.

## Not built

- **One log for a node.** Entries can be joined end to end, so its stored form would not change. But one shard would replay a whole node's log, and backups read
  each shard's log from its memory and then from the stores. Shared links already save the system calls: 1x24 makes 0.14 writes for 0.17 appends to three stores.
  What is left is each store's work for an append. It was reasoned and not measured.
- **A link for bulk traffic.** A later message between the same two shards may not pass an earlier one, so only answers to scans could take it. Shards
  used to have a window each, and now share their node's 4 MiB; they shared the socket before too.
- **Reading a sibling's own pages in place.** A read leaves traces on the page (`floor.rs`) and may wait in its table of locks, so it needs the shard's lock. That is borrowing, which stays.
- **Keeping directory entries,** and **a thread for the coordinator's roles.** Answers to table locks share frames, but are not merged.
