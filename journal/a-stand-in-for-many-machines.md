# A stand-in for many machines

**The problem.** On 12 rented machines with ordered ids, 0.5 did 81% of the offered transfers and fell seconds behind, where a program that only passes the messages kept up at 27 ms.
A delay line on one machine gave the round trips, but neither the tail nor the collapse.

**What was added.** The event `compete`, whose programs share the cores with the servers on equal terms, as the machines' tunnels did. The null program as a server of `benchmarks/run`, which meets the same events.
And the case `many-machines`: 2,083 transfers a second for each thread, competitors on every core for 2 ms in 5, and two nodes stopped for 10 ms in 20.

On 12x1 with round trips of 4 ms and 32 virtual cores, 25,000 a second were offered for 6 s. These are single runs, and the host kept 13 to 21% of the time from tidepool's. Every audit passed.

| | Done, a second | p50 in ms | p99 |
|---|---|---|---|
| The null program | 25,007 | 20.5 | 140 |
| 0.5 | 15,182 | 1,559 | 2,515 |
| 0.6 | 13,987 | 1,654 | 2,873 |
| 0.6 with `local_queues` | 17,212 | 1,217 | 2,035 |
| *Rented machines: the null program* | *all* | *27* | *119* |
| *0.5* | *81%* | *820* | *3,037* |

So the floor is the same, and so is the collapse, though it is deeper: 61% are done.

## What limits it

1,600 clients at 14,000 a second spend 114 ms on a transfer, and the offer allows 64. A quarter of the cores' time is idle. One later run has the waits, but the host kept 60% of it, so only their shares count:

| A transfer's wait | Share |
|---|---|
| The commit: claims, timestamp and log | 58% |
| Locks | 24% |
| Admission | 13% |
| The id | 5% |

- **The slowest owner.** A transfer makes 6.8 remote operations, so seven in ten need one of the two stuttering nodes. The null program's three reach one in four transfers of ten, and only once.
- **Those two are full,** by arithmetic: half of the time, less the competitors' share, is under half a core, and their share of the offer takes 0.7 or more. The rented nodes had more room, which is why the collapse is deeper here.
  They still own a full share of the pages. To weight pages by a node's capacity is the next thing to try.
- **Four trips in a row, against two.** Only 18% of the commits kept an early timestamp. Ranked draws were not on.

**Left to do.** Three rounds on a quiet host, also at `rate_per_thread=1250`, which should leave the slow nodes room. Our one try of that met the busy host, and even the null program took 239 ms.

## The three trips

**The roofline.** A transfer makes four round trips with its client's, and the null program three. At 4 ms each that is 17 ms with a sync, against 12: **1.4 times, before any work**, where the goal is 1.5.

**The goal is missed.** These are three runs of 8 s, in turn, of the packaged `362699af` on a quiet host (a wait of 0.2 s at most). All 25,000 a second were done, and every audit passed.

| ms | The null program | tidepool | Times |
|---|---|---|---|
| p50 | 20.3; 19.3; 19.5 | 37.8; 36.2; 37.0 | 1.9 |
| p99 | 116; 94; 101 | 196; 153; 242 | 1.6 to 2.4 |

| A transfer's mean wait, ms | Limit | The delay alone | With competitors | And two nodes that stutter |
|---|---|---|---|---|
| Admission | 0 | 0.2 | 0.3 | 0.4 |
| The accounts and the id | 4 | 9.0 | 12.0 | 14.1 |
| The claims and the timestamp | 4 | 8.0 | 10.5 | 12.4 |
| The log | 5 | 6.4 | 6.7 | 7.1 |

The log waits for the quickest two of three. The other trips wait for the slowest of several shards, which wait for a core as long as they run.

**Admission was the part that we could shorten.** It limits a thread's transactions to 30 ms of its rate, once its rounds are long. But they are also long when the thread has no core, and holding transactions back does not shorten those.
The 30 ms now count the thread's own running, up to four times as long. Medians of five turns in one run each:

| p50, p99, and the wait for admission | Before | After | With no limit |
|---|---|---|---|
| 12x1, 25,000 a second | 41.7, 170, 8.9 | 38.4, 151, 0.6 | |
| 12x1, 15,000 | 38.5, 133, 8.1 | 35.7, 120, 0.4 | 35.8, 102, 0.2 |
| 6x4, 24,000, none stutters | 33.9, 163, 7.6 | 35.0, 114, 0.2 | 35.1, 102, 0.2 |

On a busier host, these gained nothing: short slices for the shards, eight appends in flight, no rests, and ignoring jams. Threads that were not pinned did far worse.

**What stands in the way** is the second trip inside the cluster. Only a design that draws the id and gets the timestamp in one could meet the goal.
