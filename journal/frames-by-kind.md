# The interactive rows: frames by kind, and what is left

**Problem.** On 24 nodes of one thread `browse` was level with PostgreSQL, and `orm` and `outbox` at 1.6 times. The goals are 2, 2.2 and 3.
**They are still missed.** `browse` gained 6%, and the others 3% or less, which is within the noise.

## Frames by kind

A patch that was not kept counted messages in `Outgoing::send`, and shared each frame among the urgent messages in it. Commit 290e4141, 100,000 accounts, on a busy
host at a third of the full rate. Each cell has both directions. Heartbeats and installs that found no ride add one or two.

| | `orm` | `browse` | `outbox` | tpcb | Interactive payday |
|---|---|---|---|---|---|
| Locks on rows that are updated | 3.7 | 3.4 | 3.0 | 4.2 | 3.5 |
| A foreign key's check | | 1.6 | 1.4 | | |
| Keys that are inserted | 5.8 | 5.4 | 7.4 | | |
| Ordered ids, with their keys' locks | 1.8 | 1.9 | 1.8 | | 1.1 |
| Scans; rows by key; copies | | 3.6; 4.4; 0.3 | | | |
| The head of the queue; its deletion's mark | | | 1.2; 0.7 | | |
| The record or the timestamp | 1.3 | 1.5 | 1.5 | 1.1 | 0.6 |
| Installs that go at once | 0.6 | 0.7 | 0.2 | 1.5 | 0.4 |
| Handing a hot row over | 0.1 | 0.1 | 0.1 | 3.0 | 0.2 |
| **All that are urgent** | **13.5** | **23.2** | **17.6** | **10.2** | **5.9** |

`journal` was not counted. It is the call that `browse` makes, without the reads.

## Each change by itself

Messages for a transaction, by the same count. The changes were timed only together.

| Change | Gain |
|---|---|
| **A later lock stands in for a foreign key's check** (`txn/src/transaction/late_checks.rs`) | 1.9 messages in `browse`, `outbox` and `journal-hot`, or 1.2 to 1.6 frames |
| **A leaf's users are told of its split,** on frames that go anyway (`cache/src/split.rs`) | Claims that go to the wrong leaf first: from 0.55 to 0.12 in `journal-hot` |
| **A page is copied 0.1 s after its last write,** and not 1 to 2 s (`cache/src/appetite.rs`) | `browse` reads 0.9 transfers remotely in place of 1.25. Up to half of that may be chance, since more rows were also read back before their install. |
| **A read from the stores costs a tree its credit for copies** | At 3 TB, 0.75 pages of history were copied for each transfer, and never read again. The cure is not measured. |
| **Only a hot row's own install goes at once,** and its owner is not told of a stamp once a nominee has the row | tpcb went from 12.5 frames to 11.7, and was no faster. It is the first suspect for the loss in `journal-hot` below. |

That one is the commit "Send a frame at once only for the row that is in demand, and none for a stamp that no one awaits".

## Together

c2bf36cd against 685ab3ef. Plain release builds in turn on a quiet 32-core AMD EPYC, 24x1, runs of 3 s, 100,000 accounts. Every audit passed.

| Case, clients | A second, before (p99 ms) | After | Frames | Nodes' µs, user + kernel |
|---|---|---|---|---|
| `browse`, 168 | 14,633; 15,222; 15,322 (18 to 20) | 16,099; 15,629; 16,330 (17 to 18) | 24.9 to 21.2 | 888 + 594 to 856 + 528 |
| `outbox`, 240 | 19,217; 19,977; 20,272 (18 to 20) | 21,306; 19,673; 20,528 (19 to 20) | 19.5 to 17.5 | 581 + 392 to 571 + 356 |
| `journal`, 528 | 45,490; 45,696; 48,346 (19 to 20) | 46,997; 47,344; 46,729 (19 to 20.3) | 10.6 to 9.4 | 302 + 99 to 298 + 99 |
| `orm`, 144 | 17,528 (20.2) | 18,100 (17.1) | 15.0 to 14.4 | 646 + 510 to 652 + 486 |
| Interactive payday, 336 | 38,662 (19.4) | 39,462 (20.6) | 7.1 to 6.7 | 255 + 229 to 254 + 218 |
| tpcb, 240 | 27,392 (18.2) | 26,956 (18.3) | 12.5 to 11.7 | 389 + 389 to 404 + 391 |
| `journal-hot`, 384 | 30,487 (21.2) | **23,376** (24.4) | 14.9 to 11.7 | 403 + 140 to 394 + 161 |

**The loss in `journal-hot` is not explained.** It is one pair of runs. On a busy host four more pairs decided nothing: 7,819; 10,493; 13,404; 16,617 before, and
8,051; 12,454; 18,790; 12,669 after. Time it again, with and without the commit named above.
Behind 200 µs, with 192 clients, the hottest row took about 1,200 updates a second in one run.

Threads cost less than nodes. Single runs, with the rate and the nodes' µs; `browse` is after the changes, and the others before:

| | 24x1 | 6x4 | 1x24 |
|---|---|---|---|
| `orm` | 17,528; 1,156 | 18,361; 983 | 27,135; 619 |
| `browse` | 16,330; 1,374 | 16,340; 1,165 | 25,537; 767 |
| `outbox` | 20,272; 952 | 21,262; 829 | 31,754; 562 |

## The roofline

The nodes have 24 cores. A frame between two of them costs 20 to 36 µs more than a message between threads, by the last table. The floor here is an estimate: two frames for each row or key
that must be asked about, and two or three for the id and the commit, at the 16 µs that a server which does nothing else pays for a round trip, and 21 µs for each statement, those in functions too, which is our read from a local copy. Both
prices are from another machine, with warm caches.

| | Statements | Least frames | Floor, µs | Spent | Times the floor | Rate at which 24 cores are full | Of that, reached |
|---|---|---|---|---|---|---|---|
| `orm` | 8 | 13 | 270 | 1,138 | 4.2 | 21,100 | 86% |
| `browse` | 11 | 19 | 380 | 1,384 | 3.6 | 17,300 | 93% |
| `outbox` | 8 | 18 | 310 | 927 | 3.0 | 25,900 | 79% |
| `journal` | 6 | 13 | 230 | 397 | 1.7 | 60,500 | 78% |
| tpcb | 7 | 8 | 210 | 778 | 3.7 | 30,800 | 89% |
| Interactive payday | 5 | 7 | 160 | 472 | 2.9 | 50,800 | 78% |

So frames are near their least, or below it where messages share them. What is left is the price of each step. A profile of `browse`'s shards on the busy host, in per cent:

| Kernel | Standard and other libraries | Executor, types, catalog | Runtime and links | libc, mostly copying | Session and protocol | Cache and pages | Node | `txn` |
|---|---|---|---|---|---|---|---|---|
| 38, of which 21 is sleeping and waking | 17 | 10 | 7 | 7 | 6 | 6 | 5 | 4 |

It has 3,100 functions of ours, and none has 0.6%. In `journal` and `journal-hot` none has 0.8%, and `RowLocks::decide`, which we had suspected, is below 0.25%.
`orm` has [an earlier profile](trips-not-made.md). The other rows were not profiled again.

**Allocations,** sampled on one node: a prepared `SELECT 1` makes one, the transaction. A read by key made four, and we removed one; the others are that, the row and the list of answers.
Locking a row, updating it and committing make 22.

## Tried, or counted, and not kept

Six nodes of each kind in one cluster, running `browse` on the busy host. Medians, in ticks of user and kernel time:

| | User | Kernel |
|---|---|---|
| As linked | 148 | 68 |
| The code in huge pages that all nodes share (`MADV_COLLAPSE`) | 161 | 74 |
| Those 3,100 functions side by side (`--symbol-ordering-file`) | 159 | 78 |
| Both | 168 | 83 |

We had guessed that misses of the TLB were much of what a recorded profile saves. Nodes of one kind differed by a third, so a small gain would not show.

| Not built | Why |
|---|---|
| Smaller futures in the connection and the session | Copying the four largest is 1% of `orm` |
| Fewer bare acknowledgments, which are a sixth of all TCP segments | We found no way without a system call for each |
| No claim for a deletion's mark | 0.7 frames of `outbox`, but a split may lie between the row and its mark |
| A row's holder logs with the sequencer, which releases its successor | It would spare tpcb most appends. But after the sequencer's death the holder could be stamped behind its successor. |
