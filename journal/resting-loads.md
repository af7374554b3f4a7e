# A load rests for what it costs others

**The problem.** Workers rested in proportion to their own time. But a worker that fills a tree only copies bytes: the work falls on the log, on the owners who split the pages, and on the stores.
Its commit is answered before most of that is done, so nothing held it back. We inferred this from the phase that hurt most, and did not find out in which queue the payments waited.

**The change.** A worker estimates the rate of short operations on its shard. After each commit it rests 50 ns a byte for every 250 of those a second, up to eight times that.
From 250 a second on, its commits are of 48 KiB in place of 256, and a builder has one in flight. A load's own claims of gaps had counted as short operations, and no longer do.

Four nodes and their stores shared four cores, with 4,000 single-row updates a second. A million rows, one run each, built without LTO. The machine was busier in the first run, as the first line shows.

| Beside | p99 before, ms | After | Seconds before | After |
|---|---|---|---|---|
| Nothing | 14 | 5 | | |
| The COPY of `pgbench -i` | 154 | 11 | 3.6 | 10.7 |
| Its primary key | 714 | 14 | 3.6 | 15.0 |
| An UPDATE of 300,000 rows, whose rests are as they were | | 37 | | 2.9 |

The rests, the smaller commits and the counting came in one build, so their gains are not known apart. Nothing was timed on 24 nodes: `benchmarks/run wallets-beside-load` does that.

## Looked at, and left

- **The speed of loads, builds and updates.** Their profiles are flat. Copying takes 9 to 15% from a dozen callers, and first touches of memory up to 18%. No local change would double any of them.
- **The bank's small jobs** are as flat. They run on one thread, and wait for round trips.
- **TPC-H beyond the caches.** Scale 3 ran on four nodes with `--memory-mib 1024` and caches of 384 MiB. No node passed 663 MiB, and the 22 queries took 109 s on four busy cores. Scale 2 fitted in caches of 1 GiB, and took 20 s.
  All answers equalled DuckDB's, but for Q11 at scale 3, which went unchecked: the script could not compare an empty result. Scale 10 was not run.
