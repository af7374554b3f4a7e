# Where the time of the main job goes

**The question.** At the target's size, with 24 nodes on machines of their own, do the machines compute, send or wait, and which are last?
One machine can't answer that: its 32 cores are full before 24 nodes reach 150,000 transfers a second, and its network costs nothing.
The smallest cluster that can is the target's 24 nodes of 8 cores, with 6 stores and 12 loaders of 4. It is needed for about ten minutes.

**The answer: they wait, and the target is missed.** With the target's 5,000 connections `d6ca74a0` did 81,800 transfers a second of the 150,000 offered, on shards that ran a fifth of the time.
With 24,000 it did 147,000, but seconds behind its schedule. A statement at a time, it did 11,200.
[A second run](#again-for-d277e0fb), after the redesign, did only 23,700, but its load had failed in part, so the two can't be compared.

## The table, for `d6ca74a0`

`benchmarks/breakdown` made it ([how](../benchmarks/README.md#where-the-time-goes)), in one run that took 26 core-hours. **The size is the target's, but for its 3 TB of history:** the accounts are 2.6 GB, and all data was cached.
The history would cost about 450 core-hours, and is kept for the final proof.

30,000,000 accounts and no history, on 24 nodes of 8 cores, 6 stores of 4 cores, 12 loaders of 4 cores. On the median machine, an idle round trip takes 1.3 ms, and one stream carries 184 MB/s. The median store's disk writes 151 MB/s, and syncs in 1.2 ms.
Nodes had `--threads 6 --cache-mib 16384`, and each loader used two of them. Ids are ordered, clients use TLS, and 150,000 transfers a second were offered for 60 s, after 5 s of warm-up.
The machines are virtual. Their hosts stole 2 to 63% of the time that a node wanted during the transfers, and their traffic passes through tunnels that run on their own cores. So another run would differ.

| | Load | Pipelined, 5,000 connections (the target) | Pipelined, 24,000 connections | A statement at a time, 5,000 connections, 15 s | Audit |
|---|---|---|---|---|---|
| **Took,** s | **8.7** | **60.3**, at 81,793 a second (worst second 40,289) | **61.6**, at 147,022 a second (worst second 28,727) | **34.1**, at 11,186 a second (worst second 5,070) | **2.7** |
| **Limit,** s | **7.5** | **9.3** | **2.6** | **5.8** | **0.035** |
| How the limit is counted, s | CPU 0.07 = 30 M × 0.45 µs / 192 cores; network 7.1 = 7.7 GB / 1.1 GB/s; disk 7.5 = 7.7 GB / 1 GB/s | CPU 1.5 = 9 M × 31 µs / 192 cores; connections 9.3 = 9 M × 5.1 ms / 5,000; network 2.5 = 2.7 GB / 1.1 GB/s; disk 2.6 = 2.7 GB / 1 GB/s | CPU 1.5 = 9 M × 31 µs / 192 cores; connections 1.9 = 9 M × 5.1 ms / 24,000; network 2.5 = 2.7 GB / 1.1 GB/s; disk 2.6 = 2.7 GB / 1 GB/s | CPU 0.97 = 2.25 M × 83 µs / 192 cores; connections 5.8 = 2.25 M × 13 ms / 5,000; network 0.63 = 0.68 GB / 1.1 GB/s; disk 0.66 = 0.68 GB / 1 GB/s | CPU 0.035 = 44.9 M × 0.15 µs / 192 cores |
| **Half, 90% and all** of the nodes had finished, s | 7.8, 8.6, 8.6 | 60.2, 60.3, 60.3 | 61.4, 61.5, 61.6 | 33.4, 33.9, 34.1 | 2.3, 2.7, 2.7 |
| At its own pace, each would end an equal share of the offer, s |  | 103.5, 228.4, 382.7 | 61.4, 65.1, 350.2 | 430.3, 536.8, 821.9 |  |
| **A transfer:** typical, slowest 1%, longest, ms |  | 18,563, 33,440, 38,797 | 2,316, 10,715, 23,544 | 7,782, 25,870, 35,586 |  |
| Its limit, ms |  | 5.1 = 3 idle trips and a sync | 5.1 = 3 idle trips and a sync | 13 = 9 idle trips and a sync |  |
| **Nodes:** their cores' time | computing 7%, sending 16%, on disk 0%, stolen 9%, waiting 68% | computing 11%, sending 21%, on disk 0%, stolen 15%, waiting 53% | computing 16%, sending 24%, on disk 0%, stolen 9%, waiting 51% | computing 4%, sending 11%, on disk 0%, stolen 8%, waiting 77% | computing 6%, sending 8%, on disk 0%, stolen 7%, waiting 79% |
| **Stores:** their cores' time | computing 7%, sending and writing 57%, on disk 6%, stolen 3%, waiting 26% | computing 9%, sending and writing 43%, on disk 7%, stolen 12%, waiting 29% | computing 10%, sending and writing 45%, on disk 7%, stolen 6%, waiting 32% | computing 5%, sending and writing 29%, on disk 6%, stolen 13%, waiting 46% | computing 5%, sending and writing 22%, on disk 2%, stolen 9%, waiting 62% |
| **Loaders:** their cores' time | computing 1%, sending 4%, on disk 0%, stolen 4%, waiting 91% | computing 3%, sending 14%, on disk 0%, stolen 6%, waiting 77% | computing 5%, sending 17%, on disk 0%, stolen 5%, waiting 74% | computing 1%, sending 7%, on disk 0%, stolen 4%, waiting 88% | computing 0%, sending 1%, on disk 0%, stolen 1%, waiting 98% |
| Nodes' shards | the median ran 15%, the busiest 27%; 2% without a core | the median ran 20%, the busiest 25%; 10% without a core | the median ran 27%, the busiest 41%; 12% without a core | the median ran 7%, the busiest 10%; 2% without a core | the median ran 10%, the busiest 22%; 1% without a core |
| Nodes' CPU for a transfer, µs |  | 357 | 275 | 2124 |  |
| **What SQL waited for** | log 86%, commit before its log 14% | commit before its log 25.4, lock 15.3, log 10.1, sequence 1.5, admission 1.0 ms | commit before its log 66.7, lock 47.8, admission 24.4, log 12.1, sequence 3.2 ms | lock 622.8, admission 15.4, sequence 7.8 ms | scan 100% |
| Stores' time in syncs of the log; the busiest's | 52%; 54% | 61%; 67% | 58%; 61% | 37%; 55% | 0%; 0% |
| The median node sent, a second | 5,673 packets, 115 MB | 32,244 packets, 10.5 MB | 47,869 packets, 16.6 MB | 7,049 packets, 1.3 MB | 2,968 packets, 2.35 MB |
| A round trip beside it: typical, slowest 1%, ms | 2.6, 38.1 | 6.5, 53.1 | 7.5, 33.2 | 1.9, 17.3 | 1.9, 15.7 |
| **Why the last were last** | n23: a slower machine (×0.58, 46% stolen)<br>n21: waiting for others (log 93%, commit before its log 6%)<br>n9: waiting for others (log 88%, commit before its log 12%) | n23: a fault: demoted, a slower machine (×0.39, 63% stolen)<br>n1: a fault: demoted, a slower machine (×0.60, 59% stolen)<br>n2: a fault: demoted, a slower machine (×0.52, 58% stolen) | n23: a fault: demoted, a slower machine (×0.38, 62% stolen)<br>n15: a slower machine (×0.78, 41% stolen)<br>n18: waiting for others (commit before its log 71.1, lock 50.4 ms) | n7: a fault: demoted, a slower machine (×0.56, 62% stolen)<br>n12: waiting for others (lock 744.1, admission 12.2 ms)<br>n0: waiting for others (lock 724.3, admission 14.8 ms) | n15: a fault: demoted, a slower machine (×0.25, 80% stolen)<br>n23: a slower machine (×0.32, 67% stolen)<br>n5: a slower machine (×0.47, 66% stolen) |
| Outcome | passed | passed | passed | passed | passed |

**How to read it.**

- Shares and waits cover the time until 90% of the nodes had finished. They come from each machine's `/proc` and `/metrics`, four times a second, so times are good to 0.25 s.
- *Computing* is the process in user mode. *Sending* is all other busy time. In the pipelined runs a node's own system calls are 5 to 6 points of it, and the rest is the virtual network.
- In the limits, the rates of the network and the disks are measured, each with one stream. The microseconds are estimates: 2 for a statement or a change of a tree, 6.5 for a call on a socket, 0.15 for a row.
  The limit of the transfers is for all 9 million at once. Offered at a steady rate they take 60 s anyway, so what counts there is a transfer's wait beside its limit.
- A transfer's wait counts from when it was due, so it is mostly backlog in the loaders. *What SQL waited for* is the mean time inside a node.
  The loaders drop their backlog when the time is over, so all nodes seem to finish together. The row below that shows the real tail.

## What it says

**The load is within twice its limit,** and waits for the stores. They wrote 12.6 GB where 7.7 would do, so they are the limit of this cluster too.

**With 5,000 connections, the rate is the connections over the wait.** A transfer spends 53 ms in a node, which is ten times its limit, and 150,000 a second allow 33.
Much of that is the network, whose round trip grows from 1.3 ms to 6.5 under load. But not all: just before, on the same machines, a program that sends a transfer's messages with two inner trips and does no work
carried 150,000 a second with a typical wait of 12 ms and a p99 of 30. So these machines can't show a p99 of 20 ms, and **tidepool's mean wait is over four times that program's typical one.**
Locks and the commit before its log are three quarters of it, in 8 remote operations. A transfer waits for the slowest of their owners.

**The last nodes were on slow machines,** and were demoted for it: five nodes, nine times in that minute. Only 42% of the commits got their timestamp beside their claims, and in two fifths of the seconds almost none did.

**With 24,000 connections the rate swings between 29,000 and 260,000 a second, and the deepest dips are ours.** In seconds 9 to 11, 36 to 38 and 46 to 49, a transfer came to 1.6 to 11.6 retired leaves (`page_detours`), against almost none at other times.
No machine's stolen time follows the rate. My guess is that leaves of the history's tail, split off ahead, are retired as empty before their rows come. Shallower dips, as in second 21, are not explained.

**A statement at a time, all wait for a lock.** The rate fell in almost every second, from 43,000 at the start of the warm-up to 5,000, as ever more connections stood in a queue, which then took 19 s to drain.
The busiest fee row is in 2.2% of the transfers. While it is held for a round trip with the client, it allows 35,000 a second on this network when idle, whatever the other limits are.

**The audit** reads 45 million rows in 2.7 s, which is far from its limit, but too short to matter.

So the next gains are in how nodes coordinate: fewer trips in a row for an ordered id, no retiring of the tail's leaves, and increments that overlap in open transactions. Less CPU would probably do little for these rates.

## Again, for `d277e0fb`

**The question.** Since then ids are ordered at the coordinator, the tail's leaves stay, admission follows the local queue, demotions are cheap, and commits are not forwarded over dear hops.
At the target's size, what are the rate and the wait now, and what do the nodes wait for? Only separate machines can say, for the reasons above. It takes the same cluster, for about six minutes.

**The answer: the run went wrong, and the question is still open.** With 5,000 connections it did 23,730 transfers a second, and with 24,000 it did 51,088. The nodes waited for locks.
That is far below `d6ca74a0`. It may be a regression, but one run can't say so, because these things differed too:

- **About 5 million accounts were missing.** During the load, several stores did not answer for a moment. Three nodes were evicted, and the cluster was closed for 6 s. The three loaders that used them then gave up with 23505,
  evidently on repeating a COPY whose outcome was unknown (08007). The job went on. By the count of COPYs, about a fifth of the transfers named an account that did not exist, and so updated no row there.
- **The machines were slower.** An idle round trip took 2 ms, against 1.3. The hosts stole 22% of the nodes' cores' time, against 15% and 9%. That is 8 to 83% of the time that a node wanted.
  Just before the load, [the null program](../benchmarks/null/null.c) carried all of 150,000 a second for 10 s, with a typical wait of **23 ms and a p99 of 110**, while 5 to 72% was stolen. Last time an earlier version of it had 12 and 30.

The run took 37 core-hours. Its queues drained so slowly that it met the time limit that we had set. So **the run of a statement at a time and the full audit are missing, and so are the records of 9 nodes and 2 stores.**

### The table

The cluster and the flags were as above. On the median machine, one stream carries 170 MB/s. The median store's disk writes 248 MB/s, and syncs in 1.1 ms.
Rates and a transfer's waits are those of all 12 loaders. The other rows are of the 15 nodes and 4 stores that left a record, and the limits are scaled to 24 and 6.
For transfers, the shares, SQL's waits and the traffic cover the 60 s of the offer, without the drain.

| | Load | Pipelined, 5,000 connections (the target) | Pipelined, 24,000 connections |
|---|---|---|---|
| **Took,** s | **15.7**, for about 25 million | **115.4**, at 23,730 a second (worst second 11,882), 102 unknown | **122.3**, at 51,088 a second (worst second 14,950), 10,364 unknown |
| **Limit,** s | **6.6** | **13** | **2.6** |
| How the limit is counted | network: 7.7 GB / 1.2 GB/s | connections: 9 M × 7 ms / 5,000 | connections: 9 M × 7 ms / 24,000 |
| **Half, 90% and all** of the nodes had finished, s | 13.0, 14.2, 14.9 | 114.1, 115.4, 115.4 | 117.3, 121.8, 122.3 |
| **A transfer:** typical, slowest 1%, longest, ms |  | 21,021, 53,674, 111,673 | 12,009, 41,845, 101,974 |
| Its limit, ms |  | 7 = 3 idle trips and a sync | 7 = 3 idle trips and a sync |
| **Nodes:** their cores' time | computing 7%, sending 13%, on disk 0%, stolen 10%, waiting 71% | computing 10%, sending 20%, on disk 0%, stolen 22%, waiting 47% | computing 15%, sending 20%, on disk 0%, stolen 23%, waiting 42% |
| **Stores:** their cores' time | computing 6%, sending and writing 40%, on disk 6%, stolen 8%, waiting 40% | computing 8%, sending and writing 37%, on disk 7%, stolen 21%, waiting 26% | computing 9%, sending and writing 42%, on disk 8%, stolen 11%, waiting 30% |
| **Loaders:** their cores' time | computing 1%, sending 3%, on disk 0%, stolen 4%, waiting 92% | computing 2%, sending 12%, on disk 0%, stolen 14%, waiting 71% | computing 4%, sending 14%, on disk 0%, stolen 14%, waiting 68% |
| Nodes' shards | the median ran 12%, the busiest 22%; 1% without a core | the median ran 19%, the busiest 26%; 7% without a core | the median ran 25%, the busiest 36%; 10% without a core |
| Nodes' CPU for a transfer, µs |  | 1,136 | 724 |
| **What SQL waited for** | read 41%, snapshot 31%, log 17%, commit before its log 10% | lock 86.9, commit before its log 16.0, log 13.0, sequence 10.7, admission 0.1 ms | lock 172.6, commit before its log 30.7, sequence 23.8, log 15.3, admission 2.4 ms |
| Stores' time in syncs of the log; the busiest's | 28%; 30% | 69%; 72% | 66%; 68% |
| The median node sent, a second | 3,834 packets, 62.6 MB | 16,573 packets, 3.9 MB | 23,526 packets, 7.2 MB |
| A round trip beside it, the drain included: typical, slowest 1%, ms | 3.4, 43.7 | 4.6, 42.2 | 5.1, 58.9 |
| **Why the last were last** | n6: a slower machine (×0.77, 29% stolen)<br>n17: more work (×1.4) | n9: a fault: demoted, a slower machine (×0.27, 83% stolen)<br>n21: a slower machine (×0.65, 57% stolen) | n9: a fault: demoted, a slower machine (×0.25, 83% stolen)<br>n1: waiting for others (lock 179.8, commit before its log 33.3 ms) |
| Outcome | **failed** on 3 loaders of 12 | stored transfers equal acknowledged ones | stored transfers equal acknowledged ones |

### What it says

**A queue for locks grew until it held most of the connections.** With 5,000, the rate fell steadily from 41,000 a second to 12,000. A transfer's wait for locks rose from 46 ms to 162, while its commit's fell from 35 to 24.
With 24,000, the rate fell from 132,000 in the warm-up to 34,000, and the wait for locks rose from 64 ms to 349. Stolen time rose only from 39 to 45% of what was wanted, and from 34 to 38%.
After the offer, the queue took about a minute to drain. The unknown outcomes are probably clients that gave up after 60 s. The 15 nodes then committed 30 to 330 transfers a second, with 0.6 to 1 handovers for each, so rows were going from one holder to the next.
Transfers that add to a fee or a branch waited longest: their p99 was 75 s, against 54 for all. The records don't name the rows.

**The missing accounts may be the cause.** In both runs 76% of the commits got an early timestamp, which is about the share of transfers whose accounts both existed.
Our guess is that the others can't be ranked, and lock a busy row that the rest would share. [A mix of sharers and a chain](ranked-draws.md#what-failed) is known to be slow.
If so, it is a real cliff, since applications do update rows that are not there. If not, the ordinary workload collapses on slow machines.

**Missing accounts are enough to cause such a queue on one machine.** `workload` ran for 25 s on 6x1 with `accounts=20000 hot=50 skew=50 clients=400` and round trips of 10 ms, once each, on a busy machine.
With all accounts it did 5,848 a second at a p99 of 91 ms. After `DELETE FROM accounts WHERE id % 6 = 5 AND id > 1000` it did 653 at 12.6 s, and 698 at 6.7 s with `ranked_draws` off.
So the cliff is real, and is not the ranks'. Those two runs fail their audits, since the deletion takes money away. That does not show that the run on separate machines had no other cause.

**Even without the locks, the target would be missed here.** The other waits come to 40 ms with 5,000 connections, and 150,000 a second allow 33. The null program's mean was 30, with the client's trip.

**Some waits did shrink,** though at a third of the rate, which proves little. With 24,000 connections, admission took 2.4 ms, against 24.4. A transfer came to under 0.002 retired leaves on average.
The wait for the sequence grew from 3.2 ms to 23.8, as a ranked draw is a trip to the coordinator. Four nodes were demoted, eight times in all, and the three sharpest dips of that run came with demotions.

### What to do next

1. Find why an update of a missing row makes its transfer exclude others, and end that. Then run `many-machines` for a minute, with `d6ca74a0` beside it.
2. Let `workload load` take a collision after an unknown outcome as success. Let `breakdown` stop after a failed load, write its record after each phase, and bound a drain.
3. Find out why a load makes the stores fall silent, and why the evictions closed the cluster for 6 s.
4. Then repeat this run, with both releases on the same machines. **Until then, nothing shows that the redesign is faster at the target's size.**


## Twelve machines, beside `d6ca74a0`

**The question.** Do 12 nodes carry 75,000 offered transfers a second with ordered ids, with a p50 and a p99 within 1.5 times the null program's? And is this build faster than `d6ca74a0` on the same machines?
One machine can't say: its cores are full before that rate, once a delay is added, and its stand-in only imitates stolen time. The smallest cluster that can is 12 nodes of 4 cores, as in the first such run, with 3 stores and 4 loaders.

**The answer: they carry it on nodes of 8 cores, at two to three times the null program's median, and no faster than `d6ca74a0`.** The runs took 41 core-hours, and are in this order:

| Nodes | Program | Done, a second | p50 in ms | p99 | Of the nodes' time, their hosts took |
|---|---|---|---|---|---|
| 8 cores, `--threads 4` | null, for 20 s | 75,000 | 9 | 43 | |
| | this release, for 60 s | 75,112 | 29 | 155 | 12% |
| | 0.5 | 75,053 | 26 | 99 | 8% |
| | this release | 75,038 | 39 | 626 | 14% |
| | null | 75,000 | 19 | 134 | |
| | this release, pinned | 76,767 | 48 | 3,566 | 14% |
| | 0.5 | 74,932 | 31 | 121 | 12% |
| 4 cores, `--threads 3` | null, for 30 s | 75,000 | 22 | 174 | |
| | this release | 74,031 | 4,608 | 12,894 | 16% |
| | 0.5 | 72,147 | 820 | 12,370 | 14% |

Nodes of 4 cores were too small for either build: their shards waited for a core a quarter of the time, behind the tunnels. So the cluster was exchanged for one of 8.

| For a transfer, in the second pair of runs | This build | `d6ca74a0` |
|---|---|---|
| Wait for the accounts and the id, ms | 11.7 | 9.7 |
| For the commit before its log; for the log | 12.7; 8.3 | 9.9; 7.3 |
| A round trip beside it: typical, slowest 1% | 4.6, 36 | 4.7, 27 |
| Nodes' CPU, µs; frames | 219; 2.8 | 220; 3.3 |
| Commits with an early timestamp; forwarded ones | 95%; 0.1% | 62%; 12% |
| Second runs | 0.38%, nearly all for lost ranks | 0.004% |

The collapse of the last run did not come back. But the trips that the redesign saves don't show: with the target's skew few transfers meet, so `d6ca74a0` seldom made more than three either.
Each of the three takes about twice the network's round trip, since it waits for the slowest of several owners, and for threads at both ends. **That factor is the gap to the null program.**
This build had the longer median in all three pairs. The hosts also took more during each of its runs, so that does not prove a regression. One suspect is that a rank holds later commits for a slow machine's.

## One machine, and the stand-in

[Sizing](../docs/sizing.md#payday-on-one-machine) has the packaged build with 30 million accounts. At 150,000 a second the shards ran on 17.3 cores, the relay on 1, the stores on 2.2 and the clients on 3.4, and 6.4 were idle.
So the p99 of 24 ms is not for want of cores. In five minutes at 100,000, one second had a p99 over 50 ms. In the second before it, the wait for the log rose by two fifths, and admission held transfers back for 6 s in all.
The host took no time then, and nothing was cleaned, so we take it for one stall of the disk that all stores share.

On `many-machines` for 60 s, the null program had a p50 and p99 of 20 and 44 ms, and `d6ca74a0` 62 and 301. This build fell behind, at 23,846 of 25,000 a second.
It made 0.8 socket writes for a transfer, against 2.1, so it had probably taken to the relay, whose hop there costs the whole delay again. Separate machines never use it, so the case now turns it off. It then [keeps up](nothing-slower.md#the-stand-in-for-many-machines).
