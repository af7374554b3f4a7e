# Changes of members at the peak

**The questions,** written before any machine was rented.

1. The waves and the crowds of [release 0.6](where-the-time-goes-in-0.6.md) have been mended on one machine. At the target's size, where does the time go now, a statement at a time and the audit included?
2. A node's death, its return, a zone's return and a demotion each closed the cluster for under a second, and then cost 11 to 70 s. Do they still, and what do transfers wait for in those seconds?

**Why one machine can't answer them.** No wave forms there, since the rate never reaches what one thread can serve, and its cores are full before 24 nodes reach 150,000 transfers a second.
**The smallest cluster that can** is the target's: 24 nodes of 8 cores, with 6 stores and 12 loaders of 4, for about a quarter of an hour.

**A third question,** written after those runs. After a death the nodes admitted too few transactions for two seconds, with their threads mostly idle. Which of admission's rules does that, and why does a tail take three seconds to get going?
Both depend on threads that a slow network and stolen time keep awake, which four shared cores don't imitate. It takes 12 nodes of 8 cores, 3 stores and 6 loaders, for about ten minutes.

**A fourth.** Those runs showed that a replay waits for the stores' page threads. Does it end sooner without the writes that they were busy with? The same twelve machines' worth, for about five minutes.

**A fifth.** It did not, and the stores sent three times the lost pages' bytes. Is that the hedging of reads, and does a smaller window or more patience end it? Twelve machines again, for four minutes.

**The last.** With all of this round's changes, what are the table and the three goals for 24 machines, beside the build before them on the same machines? The target's cluster again, for about twenty minutes.

## The answers

*After* is `258b0272`. These are of the last cluster, where the two builds took turns.

| Goal on 24 machines | Before | After | |
|---|---|---|---|
| 5,000 connections: 150,000 a second, within 1.5 times the null program's waits | 105,800 | 124,000, with a backlog of seconds. The null program had a p50 of 14 and 17 ms, and a p99 of 65 and 144 | **Missed** |
| 24,000: the offered rate within 2 s of a node's death | Closed for 0.95 s. Seconds of 53,000 and 86,000, and then over the offer | Closed for 0.49 s. Seconds of 133,000 and 134,000, and then over it | **Met** |
| Within 2 s of its return | One second of 138,000 | No dip | **Met** |
| Within 5 s of a zone's return | One second of 117,000 | One second of 139,000 | **Met** |
| 60,000 clients: over 300,000 in every 5 s through demotions, and no eviction | 340,000 when calm; the worst 5 s had 88,000 | 380,000 when calm. The worst 5 s had 362,000 at one demotion, 253,000 at another, and 128,000 after the coordinator's. No eviction | **Missed** |

A death takes 0.31 s more to notice, so the rate was back after about 1 s. A zone's loss closed the cluster for 1.6 s before and 1.3 s after. On these machines *before* met the second goal too, with little to spare; on the first cluster it missed it.
Each node was demoted by delaying it 100 ms for 6 s. The run of *before* had four demotions, one of them the coordinator's, and two came by themselves. The first run of *after* had two, and missed the coordinator, so it got a second run.

**What stands in the way.**

- **5,000 connections** allow a transfer 33 ms. It spends 35 in its node, in three trips of 10.5 to 12, and its client's trip comes on top. The network's typical round trip under that load is 6.3 ms, and the null program, which makes two inner trips, took 18 to 24 on average.
  Each of the first two trips waits for the slowest of three or four machines, of which some lose half their time. Shards run a quarter of the time. So it takes one trip fewer, or quieter machines.
- **A demotion** waits for a second of evidence, in which a slow coordinator halves the rate. In the dip to 253,000 the claims waited up to 211 ms, which looks like the tail's maker being demoted. We did not prove that.
- **After the coordinator's demotion a busy row went over to a chain, for 15 s.** A new coordinator knows no ranks, so 13% of that second's transfers ran again. Within two seconds 1,600 a second followed another's row, where none had, and 1,000 ran again for it.
  A second node was then demoted by itself. The rate fell to 107,000 to 160,000 for 7 s, with up to 470 ms of waiting for admission on threads that ran a third of the time, and one transfer took 34 s. That the second runs began the chain, and that admission saw a jam, is inferred. We found this in the last run, and tried no cure.
- **A rush on a new table** comes in waves for its first 2 to 6 s, with up to 470 ms for the claims. The figures above leave that out as warm-up. We did not trace it.

All five clusters took 174 core-hours.

The machines are rented and virtual, as [before](where-the-time-goes-in-0.6.md), and each cluster got other ones. So compare only figures from one cluster. Each is one run.
*Before* is `8571ec1e`, which has the mends of the waves and the crowds, and none of this round's work on speed. The books balanced after every run.

## What the dips were made of

The first cluster had 24 nodes, and ran *before*. **The long outages of 0.6 are gone.** With 60,000 clients it held 245,000 a second through two demotions and a restoration, with no eviction.
Release 0.6, on the same machines, fell to 45,000 at its first demotion and stayed there for the rest of its 22 s. What was left:

| With 24,000 clients and 150,000 offered | Closed for, s | The next seconds, in thousands | Why |
|---|---|---|---|
| A node loses power | 0.31 to notice, and 1.14 | 78, 10, 75, 122, 159 | It replayed a million writes and wrote 180,000 pages. Then admission let in a quarter of the clients, on threads that ran a quarter of the time |
| It returns | 0.14 | 89, 159 | The sequence was empty, and then its ids jumped: 43 ms for a draw, and twice the usual for the claims |
| A zone is cut off | 0.45, and 3.0 | 77, 0, 0, 0, 123, 188 | One second went to its eighth node, which was demoted, and so is waited for longer. The replay read 128,000 pages |
| It returns | 0.64, in seven epochs | 41, 113, 164 | As for one node |

Pages that go home after a return, at up to 27,000 a second, cost nothing that we could see. Nor do cold caches, since the replay has read nine tenths of the lost accounts. We had suspected both.

## What each change gains

| Change | By itself |
|---|---|
| [A busy sequence keeps its stock](bugs/every-epoch-emptied-the-sequences.md) | On 12 nodes at 90,000 a second, the worst second of a return was 76,000 to 90,000 in four returns before, and 88,000 to 90,000 in eight after |
| [Every commit pays off lost ranks](bugs/early-timestamps-stayed-away.md) | After a demotion at full load, early timestamps are back at 97% or more in 4 s, on 12 nodes. On 24 they had stayed near 63% for 80 s, at 8 ms a transfer |
| [A replay skips what was seen installed](bugs/a-replay-waited-behind-its-own-writes.md) | 270,000 writes in place of 400,000 on 12 nodes. **No shorter closure by itself:** 0.96 and 1.47 s, against 0.95 and 1.05 |
| Survivors' pages stay clean, and the rest are written a few at a time | 40,000 writes of pages a second during a replay, in place of 105,000. **No shorter closure on 12 nodes either:** 0.54, 0.80 and 1.02 s, against 0.46, 0.82 and 0.93. On 24, with the row above, 0.49 against 0.95 |
| A pause leaves admission's limit alone | Not measured by itself. On quick machines the limit grew back in 0.3 s anyway, and on the slow ones in 1.5 s |
| [A pause leaves a tail's leaves alone](bugs/a-long-recovery-retired-the-tail.md) | Not measured by itself. It matters after closures of over a second or two |
| The workload logs in 16 clients at a time on each thread | 60,000 clients are ready in 10 s, where it took 100 |

**What failed.** A replay's reads are hedged after 30 ms of silence, or 200 ms in all, so a store that is merely busy gets three times the work. "Try a window and more patience for a replay's reads" has two cures. These are eight deaths in one run on 12 nodes:

| | Pieces that the stores read | Closed for, s |
|---|---|---|
| As it is | 549,000; 464,000 | 1.10; 1.25 |
| At most 64 reads at a time for each shard | 283,000; 331,000 | 0.84; 1.33 |
| At most 24 | 275,000 | 1.38 |
| No hedge for 2 s | 194,000; 190,000 | 1.26; 1.13 |
| 64, and no hedge | 182,000 | 3.10, with one store that lost two thirds of its time |

So the hedges do waste reads, but they also pay for them, and neither cure stayed. What is left of a closure is reading the lost pages: 20,000 of them, in ten pieces each, through three stores' tunnels. It grows from 0.5 s to 1 s as the pages collect deltas.

**Wrong guesses.** That the ranked credit needed a floor. That admission took the pause for a jam: a trace of its limits through six deaths showed none. That a replay's slow end was a walk along leaves without links. That fewer replayed writes would end it sooner.

## The table before

Nodes had `--threads 6 --cache-mib 16384`, and each loader used two of them. 150,000 transfers a second were offered after 5 s of warm-up. The faults above had `--threads 4`. [The first such table](where-the-time-goes.md) says how to read it.
This is the first cluster. The null program had a p50, mean and p99 of 23, 33 and 143 ms just before, and 18, 23 and 94 just after.

30,000,000 accounts and no history, on 24 nodes of 8 cores, 6 stores of 4 cores, 12 loaders of 4 cores. On the median machine, an idle round trip takes 2.1 ms, and one stream carries 166 MB/s. The median store's disk writes 271 MB/s, and syncs in 0.33 ms.

| | Load | 5,000 connections, 45 s (the target) | 24,000 connections, 25 s | A statement at a time, 5,000, 12 s | The same with `increments = lazy` | Audit |
|---|---|---|---|---|---|---|
| **Took,** s | **12.3** | **45.4**, at 97,951 a second (worst second 81,274) | **25.3**, at 149,834 a second (worst second 141,483) | **22.1**, at 7,003 a second (worst second 5,147), 2 unknown, 2,292 failed | **12.5**, at 40,954 a second (worst second 37,261) | **1.4** |
| **Limit,** s | **6.2** | **8.8** | **1** | **6.8** | **6.8** | **0.031** |
| How the limit is counted, s | CPU 0.07 = 30 M × 0.45 µs / 192 cores; network 6.2 = 7.7 GB / 1.2 GB/s; disk 3.3 = 7.7 GB / 2.3 GB/s | CPU 1.1 = 6.75 M × 31 µs / 192 cores; connections 8.8 = 6.75 M × 6.5 ms / 5,000; network 1.6 = 2 GB / 1.2 GB/s; disk 0.86 = 2 GB / 2.3 GB/s | CPU 0.61 = 3.75 M × 31 µs / 192 cores; connections 1 = 3.75 M × 6.5 ms / 24,000; network 0.91 = 1.1 GB / 1.2 GB/s; disk 0.48 = 1.1 GB / 2.3 GB/s | CPU 0.78 = 1.8 M × 83 µs / 192 cores; connections 6.8 = 1.8 M × 19 ms / 5,000; network 0.44 = 0.54 GB / 1.2 GB/s; disk 0.23 = 0.54 GB / 2.3 GB/s | CPU 0.78 = 1.8 M × 83 µs / 192 cores; connections 6.8 = 1.8 M × 19 ms / 5,000; network 0.44 = 0.54 GB / 1.2 GB/s; disk 0.23 = 0.54 GB / 2.3 GB/s | CPU 0.031 = 40.1 M × 0.15 µs / 192 cores |
| **Half, 90% and all** of the nodes had finished, s | 9.3, 11.8, 12.3 | 45.1, 45.3, 45.4 | 25.2, 25.3, 25.3 | 21.4, 22.0, 22.1 | 12.3, 12.4, 12.5 | 1.4, 1.4, 1.4 |
| At its own pace, each would end an equal share of the offer, s |  | 66.2, 97.5, 141.7 | 25.1, 27.2, 34.6 | 471.2, 592.0, 8882.5 | 38.9, 91.8, 927376.6 |  |
| **A transfer:** typical, slowest 1%, longest, ms |  | 9,961, 24,773, 26,821 | 60, 296, 1,191 | 9,085, 20,742, 26,542 | 8,143, 13,296, 14,295 |  |
| Its limit, ms |  | 6.5 = 3 idle trips and a sync | 6.5 = 3 idle trips and a sync | 19 = 9 idle trips and a sync | 19 = 9 idle trips and a sync |  |
| **Nodes:** their cores' time | computing 7%, sending 14%, on disk 0%, stolen 15%, waiting 64% | computing 15%, sending 23%, on disk 0%, stolen 15%, waiting 47% | computing 20%, sending 25%, on disk 0%, stolen 14%, waiting 41% | computing 5%, sending 13%, on disk 0%, stolen 12%, waiting 70% | computing 13%, sending 23%, on disk 0%, stolen 14%, waiting 50% | computing 9%, sending 6%, on disk 0%, stolen 7%, waiting 78% |
| **Stores:** their cores' time | computing 8%, sending and writing 46%, on disk 3%, stolen 11%, waiting 32% | computing 11%, sending and writing 45%, on disk 3%, stolen 10%, waiting 31% | computing 12%, sending and writing 48%, on disk 3%, stolen 4%, waiting 33% | computing 6%, sending and writing 34%, on disk 3%, stolen 7%, waiting 49% | computing 11%, sending and writing 48%, on disk 3%, stolen 5%, waiting 33% | computing 3%, sending and writing 12%, on disk 0%, stolen 1%, waiting 84% |
| **Loaders:** their cores' time | computing 1%, sending 4%, on disk 0%, stolen 3%, waiting 91% | computing 3%, sending 19%, on disk 0%, stolen 9%, waiting 69% | computing 6%, sending 24%, on disk 0%, stolen 12%, waiting 58% | computing 1%, sending 8%, on disk 0%, stolen 5%, waiting 86% | computing 4%, sending 25%, on disk 0%, stolen 11%, waiting 60% | computing 0%, sending 1%, on disk 0%, stolen 1%, waiting 99% |
| Nodes' shards | the median ran 12%, the busiest 25%; 2% without a core | the median ran 26%, the busiest 33%; 10% without a core | the median ran 33%, the busiest 43%; 13% without a core | the median ran 9%, the busiest 14%; 2% without a core | the median ran 24%, the busiest 34%; 10% without a core | the median ran 13%, the busiest 34%; 1% without a core |
| Nodes' CPU for a transfer, µs |  | 396 | 331 | 3470 | 866 |  |
| **What SQL waited for** | commit before its log 52%, log 47% | lock 17.3, commit before its log 15.8, log 10.9, sequence 1.0 ms | commit before its log 23.6, lock 22.8, log 13.3, sequence 1.1, admission 0.7 ms | lock 648.4, admission 12.8, sequence 8.3 ms | lock 27.1, sequence 16.6, commit before its log 14.5, log 8.5 ms | scan 100% |
| Stores' time in syncs of the log; the busiest's | 30%; 44% | 52%; 55% | 50%; 55% | 32%; 35% | 47%; 51% | 0%; 0% |
| The median node sent, a second | 4,445 packets, 81.7 MB | 30,328 packets, 11.6 MB | 39,367 packets, 16.6 MB | 7,622 packets, 1.21 MB | 33,146 packets, 7.27 MB | 2,072 packets, 1.42 MB |
| A round trip beside it: typical, slowest 1%, ms | 4.2, 71.4 | 7.8, 56.3 | 10.9, 71.5 | 2.8, 32.7 | 6.6, 58.9 | 2.4, 21.8 |
| **Why the last were last** | n23: a slower machine (×0.42, 64% stolen)<br>n20: more work (×1.4)<br>n8: a slower machine (×0.36, 74% stolen) | n8: a slower machine (×0.50, 61% stolen)<br>n5: a slower machine (×0.47, 60% stolen)<br>n23: a slower machine (×0.50, 53% stolen) | n7: a slower machine (×0.50, 53% stolen)<br>n8: waiting for others (commit before its log 27.8, lock 26.3 ms)<br>n1: waiting for others (commit before its log 26.1, lock 25.2 ms) | n7: a fault: demoted, a slower machine (×0.30, 74% stolen)<br>n2: a slower machine (×0.58, 53% stolen)<br>n4: waiting for others (lock 787.4, admission 8.9 ms) | n7: a fault: demoted, a slower machine (×0.53, 52% stolen)<br>n8: a slower machine (×0.39, 71% stolen)<br>n1: a slower machine (×0.50, 62% stolen) | n1: waiting for others (scan 100%)<br>n10: waiting for others (scan 100%)<br>n11: waiting for others (scan 100%) |
| Outcome | passed | passed | passed | **failed:** some had no answer 10 s after the end. The audit passed | passed | passed |

## The table after

This is the last cluster. The null program had 14, 18 and 65 ms just before, and 17, 24 and 144 just after.

30,000,000 accounts and no history, on 24 nodes of 8 cores, 6 stores of 4 cores, 12 loaders of 4 cores. On the median machine, an idle round trip takes 1.4 ms, and one stream carries 181 MB/s. The median store's disk writes 825 MB/s, and syncs in 0.3 ms.

| | Load | 5,000 connections, 45 s (the target) | 24,000 connections, 25 s | A statement at a time, 5,000, 12 s | The same with `increments = lazy` | Audit |
|---|---|---|---|---|---|---|
| **Took,** s | **8.7** | **45.5**, at 123,971 a second (worst second 105,814) | **25.3**, at 149,953 a second (worst second 144,186) | **22.2**, at 8,572 a second (worst second 6,161), 1 unknown, 1,497 failed | **12.5**, at 40,970 a second (worst second 34,231) | **1.1** |
| **Limit,** s | **7.1** | **6.2** | **1** | **4.8** | **4.8** | **0.032** |
| How the limit is counted, s | CPU 0.07 = 30 M × 0.45 µs / 192 cores; network 7.1 = 7.7 GB / 1.1 GB/s; disk 1.5 = 7.7 GB / 5 GB/s | CPU 1.1 = 6.75 M × 31 µs / 192 cores; connections 6.2 = 6.75 M × 4.6 ms / 5,000; network 1.9 = 2 GB / 1.1 GB/s; disk 0.4 = 2 GB / 5 GB/s | CPU 0.61 = 3.75 M × 31 µs / 192 cores; connections 0.72 = 3.75 M × 4.6 ms / 24,000; network 1 = 1.1 GB / 1.1 GB/s; disk 0.22 = 1.1 GB / 5 GB/s | CPU 0.78 = 1.8 M × 83 µs / 192 cores; connections 4.8 = 1.8 M × 13 ms / 5,000; network 0.5 = 0.54 GB / 1.1 GB/s; disk 0.11 = 0.54 GB / 5 GB/s | CPU 0.78 = 1.8 M × 83 µs / 192 cores; connections 4.8 = 1.8 M × 13 ms / 5,000; network 0.5 = 0.54 GB / 1.1 GB/s; disk 0.11 = 0.54 GB / 5 GB/s | CPU 0.032 = 41.6 M × 0.15 µs / 192 cores |
| **Half, 90% and all** of the nodes had finished, s | 7.4, 8.2, 8.7 | 45.3, 45.4, 45.5 | 25.2, 25.3, 25.3 | 21.8, 22.0, 22.2 | 12.2, 12.4, 12.5 | 1.1, 1.1, 1.1 |
| At its own pace, each would end an equal share of the offer, s |  | 52.4, 72.8, 91.7 | 25.1, 30.8, 104.9 | 373.7, 470.5, 1653025.2 | 42.5, 63.1, 927214.5 |  |
| **A transfer:** typical, slowest 1%, longest, ms |  | 4,366, 15,573, 17,744 | 56, 393, 2,587 | 9,003, 21,135, 26,149 | 7,221, 12,558, 14,442 |  |
| Its limit, ms |  | 4.6 = 3 idle trips and a sync | 4.6 = 3 idle trips and a sync | 13 = 9 idle trips and a sync | 13 = 9 idle trips and a sync |  |
| **Nodes:** their cores' time | computing 7%, sending 15%, on disk 0%, stolen 12%, waiting 65% | computing 15%, sending 24%, on disk 0%, stolen 12%, waiting 50% | computing 17%, sending 24%, on disk 0%, stolen 14%, waiting 46% | computing 5%, sending 13%, on disk 0%, stolen 9%, waiting 73% | computing 11%, sending 23%, on disk 0%, stolen 13%, waiting 53% | computing 9%, sending 6%, on disk 0%, stolen 5%, waiting 80% |
| **Stores:** their cores' time | computing 8%, sending and writing 43%, on disk 4%, stolen 16%, waiting 29% | computing 10%, sending and writing 41%, on disk 3%, stolen 14%, waiting 31% | computing 11%, sending and writing 45%, on disk 3%, stolen 8%, waiting 33% | computing 6%, sending and writing 34%, on disk 2%, stolen 7%, waiting 51% | computing 9%, sending and writing 40%, on disk 3%, stolen 17%, waiting 31% | computing 3%, sending and writing 13%, on disk 0%, stolen 20%, waiting 64% |
| **Loaders:** their cores' time | computing 1%, sending 4%, on disk 0%, stolen 2%, waiting 93% | computing 3%, sending 19%, on disk 0%, stolen 10%, waiting 67% | computing 6%, sending 23%, on disk 0%, stolen 15%, waiting 55% | computing 1%, sending 9%, on disk 0%, stolen 8%, waiting 83% | computing 4%, sending 24%, on disk 0%, stolen 23%, waiting 50% | computing 0%, sending 2%, on disk 0%, stolen 2%, waiting 96% |
| Nodes' shards | the median ran 13%, the busiest 31%; 2% without a core | the median ran 24%, the busiest 32%; 10% without a core | the median ran 28%, the busiest 39%; 11% without a core | the median ran 9%, the busiest 14%; 2% without a core | the median ran 21%, the busiest 29%; 9% without a core | the median ran 14%, the busiest 38%; 1% without a core |
| Nodes' CPU for a transfer, µs |  | 301 | 282 | 2797 | 777 |  |
| **What SQL waited for** | log 75%, commit before its log 25% | commit before its log 12.0, lock 11.9, log 10.5, sequence 0.6 ms | commit before its log 24.0, lock 20.6, log 12.1, sequence 2.7, table_lock 0.8 ms | lock 618.5, admission 14.5 ms | lock 27.6, commit before its log 13.7, log 11.7, sequence 11.2 ms | scan 100% |
| Stores' time in syncs of the log; the busiest's | 30%; 40% | 50%; 52% | 50%; 52% | 27%; 41% | 40%; 45% | 1%; 8% |
| The median node sent, a second | 5,908 packets, 123 MB | 31,468 packets, 13.9 MB | 37,451 packets, 17 MB | 8,867 packets, 1.52 MB | 31,523 packets, 7.26 MB | 2,394 packets, 2.28 MB |
| A round trip beside it: typical, slowest 1%, ms | 3.0, 59.1 | 6.3, 33.1 | 8.4, 72.8 | 2.2, 31.4 | 5.4, 37.7 | 2.0, 9.5 |
| **Why the last were last** | n18: a slower machine (×0.34, 72% stolen)<br>n5: a slower machine (×0.37, 68% stolen)<br>n23: a slower machine (×0.48, 59% stolen) | n9: a slower machine (×0.74, 51% stolen)<br>n20: a slower machine (×0.75, 41% stolen)<br>n3: waiting for others (commit before its log 14.8, lock 14.4 ms) | n14: a fault: demoted, a slower machine (×0.29, 74% stolen)<br>n21: a fault: demoted, a slower machine (×0.43, 61% stolen)<br>n11: a slower machine (×0.60, 49% stolen) | n21: a fault: demoted, a slower machine (×0.21, 82% stolen)<br>n14: a slower machine (×0.32, 72% stolen)<br>n18: a slower machine (×0.60, 49% stolen) | n21: a fault: demoted, a slower machine (×0.50, 57% stolen)<br>n3: a slower machine (×0.47, 66% stolen)<br>n2: a slower machine (×0.70, 45% stolen) | n0: more work (×1.3)<br>n1: waiting for others (scan 100%)<br>n10: waiting for others (scan 100%) |
| Outcome | passed | passed | passed | **failed:** some had no answer 10 s after the end. The audit passed | passed | passed |

*Before* ran next on these machines, while they were somewhat slower, so part of the gain is not ours. With 5,000 connections it did 105,809 a second for 30 s, and waited 16.0 ms for locks, 14.6 before its log and 9.2 for the log, at 334 µs of CPU.
With 24,000 it did 140,232 for 15 s, in which a node was demoted and the worst second had 24,890.
