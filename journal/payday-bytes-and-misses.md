# Payday: fewer bytes, page writes and cache misses

**Problem.** With 30 million accounts, 24 nodes did 173,000 transfers a second for 10 s, but about 139,000 over 300 s with a backup ([the last attempt](payday-at-full-size.md)).
We did not repeat that run, so its cause is not shown. Two costs fit it: the bytes that reach the one disk, and nearly one delta for each transfer, which three stores must index and later clean.

## Where it ends

Single runs of a packaged build on a quiet machine of 32 cores, 24x1. **The p99 is missed,** also in [a later run of five minutes](the-package-measured.md).

| | A second | p50, p99, p99.9 in ms | Nodes' µs | Stores' | Clients' | Idle |
|---|---|---|---|---|---|---|
| 30 million accounts, 5,000 connections, 29 s, a backup reading all rows (5 µs), waivers still on | 150,100, as offered | 10.6; 42; 110 | 79 + 38 | 17 | 23 | 48 |
| `payday`, 1,440 clients, 3 s, without waivers | 138,200; 149,100 | 9.7; 22.8; 29 and 9.1; 20.7; 26 | 78 + 43; 73 + 40 | 15; 14 | 45; 42 | 49; 46 |
| `touched`, 960 clients, 3 s | 113,800 | 7.5; 12.8; 15 | 95 + 48 | 19 | 84 | 37 |

In the first, half of the seconds had a p99 of 24 ms or less, and the last five from 37 to 127. A commit waited 2.9 ms for its locks and 5.5 for the rest, of which 2.6 were the log's.

**The roofline** is 32 cores over all that CPU: 198,000 a second for the first row, 177,000 to 189,000 for `payday`, and 130,000 for `touched`. So they stand at 76%, 78% and 87% of it.
Seven times PostgreSQL's earlier 24,000 would take 90% or more. `pgbench` has a quarter of the machine's busy time in `payday`, and a third in `touched`. The rest is idle because shards wait for hops.

**Where a shard's time went** before these changes, on three nodes of a plain build: 39% in connections' tasks, 21% in the kernel, 14% in others' operations and answers, 6% in upkeep and 6% after syncs.
Across those, 29% of all samples fell on single instructions that each had over 0.03%, and most of which look like cache misses. Another 10% were in `memmove` and `memcmp`.

## Each change by itself

The CPU figures are from one build whose switches took turns every 0.3 s ("Try edits, footprints, waivers and rounds behind switches"): three nodes, 600 clients, a very busy machine. 2% is noise there.

| Change | Gain |
|---|---|
| **An increment of a locked row is logged and installed as its edits** (`abridge` in `transactions/commit.rs`) | Bytes a transfer: 253 → 107 of log, 262 → about 117 of pages. No CPU: 155 µs against 154. |
| **A connection's memory is asked for at once** when it goes on (`base/src/footprint.rs`). The allocator tells which blocks those are. | 164 → 155 µs. That overstates it: both sides kept the list, and neither had the few prefetches that it replaces. |
| **Very many dirty pages are written at a ration** (`cache/src/rota.rs`) | 0.33 writes a transfer at full size, against about one in earlier runs. Its CPU was not timed alone. A recovery replays up to three times as many records; that was not timed either. |
| **No waivers on a busy shard** | 4 and 18% more transfers, and a shorter tail ([the runs](unread-indexes.md#measured)) |
| Not kept: prefetching the claims, writes and rows of a shard's transactions | 155 µs with it, and 152 with no prefetch of them at all |

**A wrong guess:** that shorter records would save CPU. The owner now makes the edit once more, when it prunes.

A longer lag for all pages would be simpler than the ration. But it would lengthen every small cluster's recovery, where replaying is most of the work.

**Not tried:** shorter rests at this load, now that a fifth of the machine is idle. Nothing was changed or timed beyond the caches.

## Five minutes at 150,000

One run of the package of `0c7e9c46`, laid out by BOLT and with `second_guesses` still on: 24x1, 30 million accounts, 5,000 connections, and a backup that follows.
**The rate holds, and the p99 is twice its limit.** The brief audit passed. The host kept under 1%, and the cores waited 2 s for it.

| Done, a second | Worst second | p50, p99, p99.9, longest in ms | Nodes' µs | Stores' | Backup's | Clients' | Idle |
|---|---|---|---|---|---|---|---|
| 150,014 | 143,292 | 10.8; 39.5; 76; 198 | 82 + 37 | 16 | 4 | 22 | 46 |

The median second had a p99 of 28 ms. Of the 300, 34 had one over 50 ms, and only 35 one of 20 or less. The worst had 171. Of those 34, 25 lay between seconds 101 and 185, so the tail does not grow with time.
In the four worst seconds, the wait for the log was 1.2 to 2.3 times that of the median second, and five cores or more were idle. The shared disk is a suspect, but the cause is not shown.
The relay's thread ran 99% of the time, and the busiest shard 71%. We did not look at how much of the relay's time was work.
