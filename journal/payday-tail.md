# The tail of payday

**Problem.** Offered 130,000 transfers a second (24 nodes, 30 million accounts, 5,000 connections, ordered ids, a plain release build), the cluster did 105,000 to 127,000, and was 13 s behind after 100 s.
At 90,000 it kept up, with a p50 of 10 ms but a p99 of 44. A transfer needs several nodes, so a pause of any one shows in the p99.

**How we looked.** A build logged each step of a shard that took over 3 ms, with its thread's CPU time. At 90,000 a second there were 19 a second in the cluster, of 7 ms on average and up to 55.

| Suspect | Found |
|---|---|
| Checkpoints, 640 pages at a time | No. A step writes about 60 pages, and that run had only a million accounts. Steps every 5 ms, steps at the same moment on all nodes, and next to no tidying each changed the p99 by 2 ms at most. |
| Other threads on a shard's core | No. The steps' CPU time was 5.9 ms of the 7. |
| **The first touch of a huge page** | It takes 0.07 ms if the virtual machine's host has backed that memory before, and **5.5 ms** if not. A node whose cache is filling took one every two or three seconds. |
| **The allocator giving memory back** | Every 4 s, on whichever thread noticed, in hundreds of calls of 64 KiB. That also broke up a sixth of the huge pages. |

Both now happen on the main thread (`app/server/src/node/prefault.rs`, `memory.rs`). Measured together, at 110,000 a second with 10 million accounts: four long steps a second, of 4 ms on average and up to 15.
The p99 was 32 ms, and from 16 to 58 in single seconds. On two nodes, the shards' own first touches fell from about 20 to 6 in 25 s.

**Tried first:** allocating, touching and freeing a few megabytes on the main thread. mimalloc starts each thread's search in another place, so it need not find what a shard will.
Our trial of it proved nothing, though, since a bug had switched it off.

## Where it ends

**The target is missed.** One run of 120 s at an offered 150,000, with 30 million accounts, did 129,300 a second and ended 21 s behind. No second was below 102,000, so it is capacity that is short, and the deep dips did not come.
The nodes spent 118 + 38 µs on a transfer. The shards ran for 77% of the time and waited for a core for 7%. **The relay ran for 97%.** A commit waited 3.5 ms for its log, whose threads waited for a core as long as they ran.

Machines differ. On this one, 120,000 a second with 10 million accounts fell 0.8 s behind in 20 s. The one that held 110,000 did 163,600 at full speed, with a million accounts.

| Next suspect | What is known |
|---|---|
| One relay, and the stores' waits for cores | The figures above. Several relays were not tried. |
| Admission control | With a backlog, a transfer waited 10 ms to begin. Larger batches are cheaper, so it may cost some capacity. No such run was made without it. |
| Rows that overtake the leaves split ahead of them | Three times in 113 s. Batches twice as long were no better (the commit "Log late ticks and overtaken tails, and try longer batches"). |

**Beyond the caches** nothing was changed, since the profile is flat. With ordered ids, 14 million old transfers and cold files, caches of 4 MiB did 50,000 a second against 112,100 cached. That is 45%, without an idempotency key.

## Large blocks, and the backup

**The goal of 20 ms at 150,000 a second is still missed.** On a plain build at 110,000, with 15 million accounts and a backup, the p99 was 35 ms. We logged each gap of over 12 ms between a shard's ticks, and matched those with samples of the whole machine.
There were 71 in 42 s, and **63 of their 103 samples were the kernel's clearing of new memory.** None pointed at checkpoints or splits. With 3 million accounts, no backup and memory that had been used before, the p99 at 105,000 was 20.

| Tried | Result |
|---|---|
| **Also touching where the next large block would go** | Kept. In one run, eight shards without it had 80 samples of clearing, and eight with it 12. Its gain in the p99 was not timed. |
| Also giving no memory back while busy | 7 samples. Not kept. |
| **The backup keeps its freed memory for a minute** | Kept. It cleared memory for 9.5 s in 87, on any core. At 25,000 a second its faults fell from 636 to 109 in 12 s. |
| Using and freeing 16 MiB, so that the kernel has them at hand ("Try keeping the machine's free memory ready for use") | The p99 went from 25 ms to 39. We had guessed that the kernel hands out first what it got back last. |
| Rounds of 0.4 or 1.2 ms; one append in flight; the logs' threads off the shards' cores | A p99 of 18 to 21 ms, against 20 |

**Five minutes,** once, with the packaged `362699af`: 150,076 a second, a p50 of 17 ms and **a p99 of 3.9 s**. The audit passed. The cores waited 121 s for the host's, and the cluster fell 5 s behind in the first minute.
The last minute's seconds mostly had 15 to 50 ms. So this run shows no gain. A transfer took the nodes 131 µs, where it took 119 in 0.6.

**What stands in the way.** The shards run 78% of the time and the relay 96%, so any pause is made up for slowly. The logs' threads wait for a core longer than they run. The backup decodes on several threads at once, which we suspect, and did not measure.
