# Three terabytes

**The question that only many machines can answer.** One machine has no room for three copies of 40 billion transfers. With that history on 204 stores, do 24 nodes
carry 150,000 transfers a second with statement reads? And how long are the waits when a node is killed, a store restarts, a store is lost, and everything starts cold?

**Two that come first,** since they choose the machines. [At 300 GB](many-stores.md) the nodes' tunnels were the limit. Does a machine of 8 cores carry more packets than one of 4? Six machines can tell.
And on 24 nodes with a few stores, what holds up ordered ids: the tail's batches, the coordinator's packets, or forwarded commits?

**And one after it.** With the tail mended, does each doubling from 3 to 96 nodes give 1.8 times as much with ordered ids, and how near a million a second is that? The smaller sizes run side by side on the machines of the largest.
Does COPY load 100 GB, which with three copies is more than one machine has room for?

**The answers** are in [sizing](../docs/sizing.md) and [scaling](../docs/scaling.md). The run with 3 TB took 371 core-hours, and the others 116. Its nodes ran `290e4141` with the two changes below, and its stores without.
The other runs were of `8eb1f510`. All are single runs.

## The tunnels

With two peers, a machine made 45,000 to 74,000 exchanges of 300 bytes a second while it answered as many, whether it had 4 cores or 8. A tunnel has one thread, and seems to batch for each peer. So more peers lengthen the round trip,
and the rate follows the count of clients. That is why there were 60,000, and why each loader used few nodes. The 8 cores only kept the shards from competing with the tunnel.

## Ordered ids

In the earlier runs' slow seconds all clients waited alike, and all machines were idle. So the limit was one thing that they shared. Eight nodes in lockstep showed it on one machine, once a hop took 10 ms or more,
or rows came out of order. [The tail](splitting-tails-ahead.md) had three faults:

- **The stride was measured on a leaf that was still filling,** 20 ms after its first rows. So the next leaves were too wide, and each split again. It is now measured on the scout before.
- **The count of leaves swung for ever.** Each batch's size was corrected by how long the batch *before* it had lasted. It now follows the speed of the keys.
- **A batch lasted 200 ms however long the next took to make.** Its times now stretch with that of a split.

| Hop, ms; disorder, hops | Before | Only stretched | All three |
|---|---|---|---|
| 10; 8 | 15.2; 411 | 11.8; 373 | 3.0; 13 |
| 20; 2 | 92.2; 305 | 4.0; 7 | 3.1; 6 |
| 30; 4 | 40.0; 474 | 15.2; 330 | 3.2; 5 |

Those are the most hops a commit and the most splits, in any second from the fourth to the fourteenth. On the same separate machines, where the new build also has shorter log records:

| Nodes | 3 | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| `290e4141` | 31,900 | 54,300 | 90,200 | 20,200 | 162,600 |
| `8eb1f510` | 38,000 | 73,300 | 119,000 | 203,500 | 322,300 |

So the fall from 160,000 to 96,000 was probably no regression, but the luck of one run. **A wrong guess: admission.** With its limits off, 3 TB gave 136,100 against 133,600.
The switches are in the commit "Try settings for slow networks, behind switches".

## Copies that are used once

- **Inner pages.** There are about a million, and each shard fetched any that it missed until a quarter of its cache was full. It now fetches one in 32 once it has 32 MiB. With `CACHE 100000` that gave 164,000 a second, against 106,100 in a run that also had a stall.
- **Leaves of the history** were copied to their second reader, 0.75 times a transfer, until the caches were half full. The rate then went from 134,000 to 191,000, with a quarter more clients.
  A read from the stores now counts against copying a tree, which has not been run at this size.

## Five minutes with faults

One run offered 150,000 a second for 290 s, with faults:

| Second | | |
|---|---|---|
| 1 to 70 | No fault | It began 2 s behind, and made that up in 27 s. Then p50 was about 200 ms, and p99 0.4 to 1.1 s |
| 70 | A node killed, and started 20 s later | A stop of 1 s; longest wait 4.1 s; 2,287 unknown outcomes |
| 115 | A store killed, and started again at once | Ready after 9 s; longest wait 1.8 s |
| 150 | A node's host got busy | Longest wait 16 s |
| 165 | A store lost | Its logs had three copies again after 5 s, and its pages after 54 s, on 12 others |
| 175 to 290 | | **Only about 77,000 a second; longest wait 92 s;** 217 unknown outcomes |

The rate did not return when the healing ended. The caches became full at the same time, and the hosts took up to five cores from some nodes, which led to ten demotions and an eviction. Which is to blame is not known.
Every audit passed. `tidepool check` was not run at this size.

## What is left

- **Ordered ids stall on 96 nodes.** The pauses of whole seconds look like [a crowd at an empty sequence](bugs/crowd-at-an-empty-sequence.md): the largest stock has 131,072 values, and there were 115,200 clients.
  "Stock a busy sequence further ahead, and let the workload notice a lost machine" makes it four times as large. It was never run, and so was taken back.
- **Half the rate after a store's loss.** Threads were then held up for 0.5 to 1 s, on a dozen nodes, and none had been before. Run full caches without a fault first.
- **The control plane changed its leader 83 times in 24 minutes,** with 204 stores, idle or not.
- **`workload history` hung on two machines** after nodes' machines had been exchanged, probably on connections to those. The others finished its parts. That same commit has keepalive probes, without a test.

## Earlier figures

With 300 GB on 180 stores, 24 nodes of 4 cores did 89,000 a second with `CACHE 1000`. A store restarted in 3.9 s, a lost one was healed in 22 s, and a cold start took 8.3 s. With six stores and 600 clients a node:

| Nodes | 3 | 6 | 12 | 24 | 46 |
|---|---|---|---|---|---|
| `CACHE 100000` | 30,000 | 46,300 | 90,400 | 154,300 | 229,100 |
| Ordered ids | 20,800 | 31,900 | 65,000 | 52,400 | 96,200 |
| Interactive, declared | 12,100 | 21,500 | 34,600 | 50,900 | 72,000 |
| Interactive | 4,700 | 5,500 | 6,800 | 6,200 | 6,800 |

## Release 0.6: the questions

**With 3 TB.** Do 24 nodes hold 150,000 offered transfers a second for ten minutes, with a backup that follows, while a node dies, one is slow, a store is lost and a zone goes silent?
The goal is the offered rate within 5 s of each fault, and no wait over 1 s beyond the null program's. The last run fell to half for good, and nothing smaller has shown why.
Three copies need 3.5 TB of disk, and a rented machine has 32 GiB. So the smallest cluster has 204 stores again.

Two things can't be done whole there:

- **The backup's first reading** fits no machine. It will read at 35 MiB/s, the pace of one reading a day, while it archives every commit. So the cluster bears a following backup's load, but nothing can be restored.
- **`tidepool check`** reads 384 pages at a time, which is hours for 410 million. A patched one will read all inner pages, and a sample of the leaves.

**On 96 nodes.** Do ordered ids reach 70% of the rate with a `CACHE`, and does that reach a million a second? Release 0.4 had 42,000 and 663,000, and stalled at no smaller size.

## Release 0.6 with 3 TB

**The goal is missed.** Both runs of ten minutes did about 79,000 a second, of 150,000. The backup stalled within half a minute of load in all three runs, and the check never finished. No transfer was lost.
It took 534 core-hours. There were three builds, all with link-time optimization, on the same data:

| Run | Build | Offered; seconds | Done | What else was done |
|---|---|---|---|---|
| 1 | `8fd0b5f8` | 150,000; 600 | 79,893 | A hopeless node was stopped at once. `ranked_draws` was off from second 75 to 366, and the backup was retired at 290. A second store was destroyed at about 577 |
| 2 | That, with ranks that outlive an epoch, tags of 20 bits, and the first mend of the backup | 150,000; 600 | 78,518 | The backup was retired at second 202. The sampled check ran from about 515 |
| 3 | `0544d2f4`, with 23 nodes and cold caches | 75,000; 150 | 55,186 | The backup was retired at second 28. The sampled check ran until 90 |

So only their first parts are the test as it was asked. The first two had a node killed at second 80 and started at 110, one delayed by 100 ms from 170 to 200, a store destroyed at 260, and a zone silent from 400 to 425.
The third had only a death at 50, and the zone from 80 to 105. Before the first two, the slowest node machine of each zone's nine was left out.

The null program ran three times for 15 s, at 165,000 requests a second. Its p50, p99 and longest wait were 25, 460 and 1,663 ms; 24, 496 and 2,357; and 20, 196 and 532.
After every run, the stored transfers equalled the acknowledged ones. The whole audit passed after the first. After the third its sums were made by hand, for lack of time, and agreed; the history was not read again.

**There was no room to begin with.** Undisturbed, 60,000 clients got 154,000 a second for 17 s of a trial that averaged 112,000, and 166,000 for 15 s of run 2. Shards ran 35 to 60% of the time, and nodes sent 25,000 to 35,000 packets a second, which is near the tunnels' limit.
Often three to six nodes lost over a third of their time to their hosts. Only 75 of the second run's seconds came within 2% of the offer.

| Fault | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A node dies | closed for 2.0 s | 13 s | 0.4 s, and the rate was back after 2 |
| A node is slow | nothing clear | the cluster was closed already | |
| A store is lost | healed within 90 s | within 100 s | |
| A zone is silent | closed for 46 s | no commit for 3 s, then 75,000, and 35,000 after its return | closed for 1.1 s, then 46,000, and 25,000 after its return |

### What was found and mended

- **Tags of 16 bits collided.** With 60,000 transfers in flight, 35 to 50% lost their ranks whenever something was slow. With 20 bits it was 3 to 12%. Undisturbed, turning ranks off gained at most 9%, while the caches were still warming.
- **The backup,** for three reasons, each of which hid the next: [links to every store for each log, and answers cut off after 2 s](bugs/a-reader-of-logs-calls-every-store.md), and [stores that don't know the members](bugs/tools-ask-stores-that-do-not-vote.md).
  The spool did not fill either, as it reads the logs in the same way. **No run had all three mends.** In run 2 the backup's segments also took longer and longer before it failed, on a machine of 4 cores.
- **[The check called all stores at once](bugs/check-calls-all-stores-at-once.md).** With that mended, the sample found nothing wrong in the small tables, and in 300,000 pages of `transfers`, until the zone fell silent and stores stopped answering it.
  It read 1,600 pages a second under load, far fewer than we had reckoned. The patch skipped the leaves of all but one parent in a thousand, and the comparison of `transfers` with its index. It was not kept.
- **Stores of one core were made voters** when the zone went, and then stopped answering for their pages. No one is drafted now while a zone is lost. In run 3 all slices had a quorum until the zone returned.

### What is left

- **A third of the rate after a change of duties.** In run 2, the dips that we traced each began with an epoch that demoted or restored a node, and lasted up to 37 s. A commit then waited 0.9 s, and nearly all clients finished together, in waves.
  The log's wait was normal, no shard was full, and there was no backup by then. The waves look like [those on 96 nodes](#release-06-on-96-nodes). One machine was restored twice only to be demoted 3 s later.
- **A recovery replays all that the logs keep for a backup.** With 80 MB on each node, a replay took 8 s. Nodes were evicted during it as cut off from their peers, and each eviction began it again. So the cluster was once closed for 26 s.
- **Stores' faults get nodes evicted.** Near the end of run 1 one store was too busy to answer, and we destroyed another, sick one that shared slices with it. That was our mistake. 22 of 23 sound nodes were then evicted within 3 s,
  as cut off from their pages, and the cluster was closed for 18 s. Probably each reported the cut before most others had.
- **A zone's return** is worse than its loss. Stores of one core did not answer while their peers caught up from them, so slices lacked a quorum on and off for 30 s or more.
- **The history's own queue** gave out about 140 parts a second however many asked, since its condition on `taken` makes [SKIP LOCKED scan](taking-from-a-queue.md). With 630 jobs it gave 70, and their traffic got six nodes evicted.

**A wrong step.** Turning `ranked_draws` off in run 1 did not reach the node that was restarted. The mix of sharers and a chain probably caused that run's slow fall to 60,000, so it says nothing about full caches.

## Release 0.6 on 96 nodes

**Both goals are missed.** Ordered ids did 37,202 a second, which is 15 to 22% of the two runs with a `CACHE`, and those did not pass 625,000 in any second. [Scaling](../docs/scaling.md#96-nodes) has the runs. They took 239 core-hours.
Release 0.5 and the null program were not run beside them, since the budget went to the second fault below. The run with lazy increments has a `CACHE` only because the ALTER before it failed.

**Ordered ids** passed 400,000 a second in the warm-up. Then about 64,000 commits came every 2.3 s, with none between. Shards ran a tenth of the time, the coordinator's a quarter.
The waits were in the commit, and not for the log or the sequence, so the small stock was not the cause. One commit in twelve had lost a rank. A third as many clients gave shorter waves, and twice the rate.
There are two suspects. A rank may be awaited for up to 2.5 s. And a whole wave lands on the table's last leaf, which 0.4 had in common with this. A run with `ranked_draws` off would tell them apart.

**With a `CACHE`,** the runs did 512,000 a second for 14 s and 410,000 for 33 s. Then one shard ran without a pause, its node was evicted, and exited 20 s later as stuck. The next did the same about every 10 s, until the clients had left.
The first run lost ten nodes so, and 111,227 transfers had an unknown outcome. In the second we sampled such shards: they were in `RowLocks::decide`, going through a row's holders (`unstamped_before`) or its increments (`History::row_after`).
So each request for a row costs as much as its sharers are many, and once its owner is late, most clients end up there. We did not count them. The row passes to the next owner with its crowd.

**Next:** keep a sum of a row's increments and a count of its unstamped holders, or bound its sharers. Then trace a wave. Both should show on one machine with 100,000 clients and a delay.

### Release 0.4, for comparison

Single runs of 12 s, or 6 in the last column, on nodes of 4 cores with 1,200 clients each (800 in the third column, and 288 in all in the last). Such runs end before a crowd has gathered, so their `CACHE` column says nothing about a minute.
Transfers a second, with the gain over the row above and the p99 in ms:

| Nodes | Pipelined, by default | Pipelined, `CACHE 100000` | Interactive, hot tables declared | Interactive, by default |
|---|---|---|---|---|
| 3 | 38,000 (179) | 64,800 (129) | 14,700 (1,770) | 6,600 (101) |
| 6 | 73,300 ×1.93 (230) | 104,000 ×1.60 (137) | 22,600 ×1.54 (2,080) | 8,200 (76) |
| 12 | 119,000 ×1.62 (311) | 169,700 ×1.63 (223) | 41,800 ×1.85 (1,550) | 10,700 (75) |
| 24 | 203,500 ×1.71 (328) | 296,900 ×1.75 (258) | 72,600 ×1.74 (2,060) | 8,300 (273) |
| 48 | 322,300 ×1.58 (3,330) | 443,900 ×1.49 (760) | 110,500 ×1.52 (4,070) | 8,800 (134) |
| 96 | **42,100** (40,700) | 663,400 ×1.49 (2,880) | **52,600** (9,900) | not run |
| PostgreSQL 18 | 5,500 (27) | | | 3,400 (36) |
