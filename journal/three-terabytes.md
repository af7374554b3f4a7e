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
