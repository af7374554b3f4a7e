# Naming the next holder of a hot row in advance

**Problem.** After [the handover at COMMIT](handing-over-at-commit.md), a hot row's cycle was four hops: to the owner, to the successor, and two
for its client. The hottest row took 620 updates a second behind a nominal 200 µs, and 1,400 are wanted. A holder that had found the row free
also never learnt of the queue behind it, and kept the row until its install.

| Option | Hops | Verdict |
|---|---|---|
| Let the page follow the lock | 3 | Reasoned. A move takes a round trip to its home, and the waiters would chase it. |
| The holder tells the next one to go ahead, and the real grant follows | 3 | Reasoned. After an eviction in between, two clients could both have heard that they hold the row. |
| Grant every waiter at once, and let each wait for the one before | 3 | Reasoned. Cancellations, timeouts, views and the search for deadlocks would all need a second queue. |
| **The owner makes the next one's reservation, and the holder delivers it** | 3 | Built (`compute/cache/src/nomination.rs`) |
| Prefer a waiter on the holder's own shard | about 2.6 | Not built. It gives up the order of the queue for perhaps 15%. |

The timestamps form a cycle of three hops too: a successor asks only when it has heard of its predecessor's. So three is the floor of this design.

**Measured** with a switch in one build, on 24 nodes and 32 cores: interactive payday, `hot=100`, 48 clients, single runs of 2 s. The hottest row takes 37%.

| | Without | With | The hottest row, with |
|---|---|---|---|
| Loopback | 4,628 a second (the host kept 5%) | 6,954 (under 1%) | 2,560 |
| `--round-trip-us 200`, which added 321 and 327 µs | 944 (16%) | 2,649 (3%) | 975 |

The host favoured the new design in both pairs, so the ratios overstate it. Counting hops gives a third.

**The delay itself changed,** so 975 can't be set against 620. The processes that hold packets slept, and a nominal 200 µs came to 410 to 590. They now poll, and it comes to 290 to 330.
**The goal is missed.** Of the cycle's 1,030 µs, the delay is 490. The rest is three processes that wake on idle cores.

**Declared tables,** in the same setting: 2,509 a second with `hot=100` (6% kept), against 4,499 with `hot=0` (1%), which has a statement less. That
is far more than the tenth that was the goal. At this load a few per cent of stolen time halved other runs, so the pair shows little. A delay of 2 ms was not measured.

## What it does not help

`orm` reads its fee account back, so the next writer may hear nothing until the last is durable. That cycle is six hops and a sync, about 3 ms on a busy machine, and it caps `orm`:

| Clients | 96 | 192 | 384 |
|---|---|---|---|
| As it is | 14,420 (p99 13 ms) | 13,892 (162) | 15,660 (442) |
| With no fees | 13,921 (13) | 17,372 (19) | 22,147 (33) |

Only answering a statement on a row that is not yet durable would lift that, and the design forbids it.
