# Payday with 30 million accounts

**Problem.** Offered 150,000 transfers a second, 24 nodes on one machine did 129,300 ([the last attempt](payday-tail.md)). **The target is still missed.**

**The roofline.** 32 cores give each transfer 213 µs at that rate, and 160 at 200,000. `0e0e9ad1` took 125 + 40 in the nodes, 23 in the stores and 21 in the generator, which is 209.
A p99 of 20 ms needs cores that are a quarter idle, so about 160.

Figures are from three fresh virtual machines of 32 cores (AMD EPYC), unless a busy one is named. They differ by a tenth, so compare within a table.

## Where it ends

24 nodes, 30 million accounts, 5,000 connections, single runs. The host took up to 3% of the time, and many of the log's syncs took over 10 ms. The new builds have direct calls, as below,
and every other change of that day. *Profiled* is as `scripts/package` builds it, but trained on only five cases. The generator is each build's own.

| Build | Offered | Seconds | Done | p50, p99 in ms | Nodes' µs | Wait for the log, ms |
|---|---|---|---|---|---|---|
| `0e0e9ad1` | 150,000 | 8 | 123,800 | 1,792; 2,750 | 125 + 40 | 3.5 |
| New | 150,000 | 10 | 149,100 | 24; 291 | 115 + 35 | 4.8 |
| Profiled, with settings that took turns | 150,000 | 50 | 146,600 | 816; 2,765 | 92 + 37 | 8.5 |
| Profiled, with a backup following, and rounds of 0.4 ms | 150,000 | 300 | about 139,000 | 22 s behind at the end | | |
| Profiled | 200,000 | 10 | 173,100 | 984; 2,247 | 89 + 32 | 6.0 |

The summary of the long run was lost, so its rate is worked out from how far it fell behind, and whether memory levels off is not known. It passed its audit. No second of it had a p99 under 77 ms, and most of
those in which it lost ground had slow syncs or stolen time.

## What was kept

| Change | Gain by itself |
|---|---|
| **Direct calls.** With full RELRO rustc sends calls between units of code through the GOT: 36% of all calls in a sample. `-Crelro-level=partial -Clink-arg=-Wl,-z,now` makes ours direct, and the linker still gives full RELRO. | User µs: `orm` 712 to 724 → 649; interactive payday 281 to 296 → 255; payday with 3 million accounts 99 to 105 → 84. One run against three. **On the third machine, with 2% stolen, all changes together saved only 5%** in the first two. |
| **Admission lets in 30 ms of work,** not 15. A transfer took 15 ms, so the limit held the shards at 80%. | With no limit, the backlog stood still in each of three turns of 3 s. With it, it grew by about 0.45 s. |
| **A shard gets the block that it freed last** (`app/server/src/allocator.rs`), and the next one is prefetched | On every other node of six, on a busy machine: allocation fell from 8.0% of the other user time to 3.5%. So about 4% is saved, too little to show in the rate. |
| **Ticks come from a timerfd,** so that a sleep seldom has a near timeout | 4 to 7 µs a sleep in a ping-pong. `orm` did 16,700 and 18,100, against 15,700 to 16,800. Interactive payday gained nothing. |
| **The generator works in rounds** | In a trial of 0.3 ms, the fullest wait of a shard for its core fell from 17% to 4%, and capacity with 3 million accounts was 203,000, against at most 167,000. Other clients gain nothing by it. |
| Durable commits are prefetched; the coordinator's thread gets no clients in large nodes | Not measured |

## What the kernel's time is

A ping-pong over loopback TCP, with 30 µs of work on each side:

| | CPU besides the work, µs | Of that, the send | A hop takes |
|---|---|---|---|
| Two cores, sleeping in `epoll_wait` | 38 to 42 | 23 | 57 to 61 |
| The same with a timeout of 2 ms | 45 to 50 | 24 | 54 to 58 |
| Two cores, polling | | 5.5 | 7 |
| One core | 7 to 8 | | 7 to 8 |

So on such a machine it is waking another core that costs, and not system calls, which is all that io_uring would save. It was not tried again. `orm` still makes about 70 calls.

**A wrong guess: that polling must therefore win.** It lost, as it had before, and now we know why. The kernel seems to wake each `pgbench` on the core of its node, and it stays in the queue until the shard sleeps.
In `orm` the clients ran for 4 cores and *waited* for 15, while 6 were idle. `sched_yield` does not help, since it does nothing between sessions that the kernel schedules as groups: 470,000 yields made 84 switches.
With 24 nodes the interactive rate is therefore about 24 cores over the time of node and client together.

| No gain | `orm`, thousands a second; 15.5 to 16.8 without |
|---|---|
| Polling for 50 µs; for 200 | 13.2; 9.9 |
| Slices of 20 ms, so that clients go first; the same with polling | 15.4; 9.9 |
| Slices of 0.1 ms | 17.0 |
| A watchdog that looks every 30 ms | 16.2 |
| Polling for 50 µs on one node of 24 threads | 28.3 against 26.1, but a p99 of 16 ms against 12 |

For payday with 30 million accounts, none of these stopped the backlog from growing: no relay, with or without polling; answering other nodes before running SQL; rounds of 0.2 ms; checkpoints every 4 ms; ignoring hurry.
**So the relay is not the limit,** though it is always busy: it never rests. Keeping other threads off the shards' cores cut the wait for locks from 6.7 ms to between 4.3 and 4.7, in a run too noisy to decide on.
Code in shared huge pages was no faster in a chain of 600 jumps.

The code is in the commits "Try polling, other rests and a resting generator, behind switches", "Try settings of the runtime that take turns within a run" and "Try keeping other threads off the shards' cores, by turns".

## Where the rest goes

Of a shard's user time, about 30% is the connection's task, 20% others' operations and answers, 10% checkpoints and upkeep, and 8% what follows a sync. No function has over 3.3% of its own.
With 30 million accounts a transfer causes about one write of a page, against 0.17 with 2 million. That, and colder pages, cost the nodes some 25 µs and the stores 10.

Next: with ordered ids a record has 250 bytes, against 100 with `CACHE`. Logging a locked row's update as an edit should take most of that off the logs and the frames, and the disk was the first limit above.

## Ceilings

`cargo bench -p tidepool-node --bench coordinator` offers 24 nodes any rate on a made-up clock, and times the coordinator. Sockets and stores cost nothing there. On a busy machine:

| Role, and commits offered a second | µs a commit before | After | |
|---|---|---|---|
| Timestamps, a million | 0.16 | | |
| Ordered ids, a million | 0.35 to 0.62 | 0.35; 0.45 | Rows overtook batches of 256 leaves, and took 7 hops at p99. With up to 2,048 they take 5, as at any rate. |
| Sequencer, 200,000 | 2.85; 1.72 | 1.41; 1.52 | Most of its own time was misses in one hash table (`coordinator/passed.rs`). |
| Sequencer, a million | | 2.0 | **So all chains together end at 500,000 a second** at best. Its log of 64 MiB would be full sooner. Several sequencers were not built. |

**From 8 shards to 96** a transfer's CPU went from 121 to 353 µs, where the goal is 180. On 32 cores those 96 threads waited for a core longer than they ran. Nothing was changed for that.
