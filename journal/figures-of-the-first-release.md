# The figures of the first release

This was docs/benchmarks.md at `0f2cabe1`. The scripts that it names are in that commit; [one runner](one-benchmark-runner.md) has replaced them.

Default settings. One 32-core virtual machine (AMD EPYC) held 24 nodes, three stores syncing to its one disk, and `pgbench`.
PostgreSQL 15 keeps one copy. Each case ran three times for 10 s, alternating with its rival, and every audit passed. A cell has
transfers a second, and the p99 in ms. Our worst run is in bold.

![Transfers a second, for tidepool and PostgreSQL](first-release-throughput.svg)

The picture shows `5d8ee447`, from the next table and on a busy host, beside PostgreSQL's earlier runs, from the table after it.

## What the fixes for correctness cost

**The medians fell by up to 26%, in noisy runs.** `01ec486` is from before [the fixes](bugs/README.md), and `5d8ee447` from after
them. The two alternated on a machine that ran nothing else, and these are all the runs. Every audit passed. Payday has 3 million accounts,
and each style a million.

**The machine's host was busy, and unevenly so.** Its cores waited for the host for 212, 64 and 7 s in all during the three rounds of `01ec486`, and for
184, 29 and 22 s during those of `5d8ee447`. One commit's runs differ by up to 61%, which is more than the two commits do. So each percentage may be
too high or too low. The p99 was over 20 ms in 13 runs of 24 after the fixes, and in 6 before.

| Case | Clients | Before, `01ec486` | After, `5d8ee447` | The median fell by |
|---|---|---|---|---|
| Payday, ordered ids | 1,440 | **85,336** (31.9); 107,566 (25.4); 136,661 (21.4) | **87,645** (37.0); 107,922 (23.1); 121,261 (21.0) | 0%, and the runs overlap |
| Payday, `CACHE 1000` | 1,440 | **108,754** (22.8); 137,076 (19.1); 175,597 (14.1) | **105,177** (24.3); 131,654 (19.4); 161,604 (15.4) | 4%, and the runs overlap |
| `touched` | 576 | 61,675 (19.1); **57,880** (17.4); 77,689 (12.0) | **43,455** (23.9); 57,498 (15.9); 64,260 (13.2) | 7%, and the runs overlap |
| `journal` | 384 | 40,718 (15.5); **38,485** (18.7); 45,090 (13.6) | **29,638** (26.1); 38,340 (16.5); 30,163 (22.8) | 26% |
| `journal-hot` | 192 | **21,247** (17.5); 27,652 (14.8); 27,287 (13.3) | **19,976** (19.2); 25,242 (14.2); 21,794 (20.0) | 20%, and the runs overlap |
| `outbox` | 144 | **14,075** (16.4); 16,633 (13.9); 18,372 (12.0) | **10,822** (23.4); 14,802 (14.7); 12,306 (21.7) | 26%, and the runs overlap |
| `browse` | 96 | **10,546** (18.0); 10,622 (17.3); 12,458 (14.1) | **9,097** (21.6); 11,058 (16.9); 9,519 (23.4) | 10%, and the runs overlap |
| `orm` | 96 | **10,888** (27.5); 12,249 (21.3); 16,443 (12.7) | **10,397** (22.4); 13,838 (14.7); 11,611 (22.3) | 5%, and the runs overlap |

Earlier, on a quieter host and before the last round of fixes, `e61b2ee` had medians of 125,342, 157,435, 62,518, 40,243, 25,183, 13,959, 10,886 and
13,824, in the table's order, which were 10, 8, 17, 9, 9, 15, 14 and 15% below those of `01ec486` beside it.

So `journal`, `journal-hot` and `outbox` fell further this time, and the others less. We take neither for proven. In the second round those three were
only 0, 9 and 11% slower, but in the first 27, 6 and 23%, and in the third 33, 20 and 33%. In that third round `5d8ee447` was 14 to 21% below its own
second round in each of the last five cases, though it waited no longer for the host. We don't know why.

For one of payday's transfers, the nodes' CPU went from 162, 150 and 114 µs to 166, 155 and 139 with ordered ids, and from 131, 119 and 93 to
142, 123 and 106 with `CACHE 1000`. PostgreSQL was not run again. Over its best earlier runs, our worst now have 1.8, 1.5, 8.3, 0.92, 0.72 and 0.82,
in the order of the styles above. Still only `journal-hot` meets its aim, and the worst run of each other style broke the limit of 20 ms.

**The compiler's [recorded profile](profile-guided-builds.md) is stale** for every function that the fixes changed, and was not
recorded again. Nothing was tuned. So the table has the cost of the fixes and that of the stale profile together. These causes were found
**by reading, not by bisection**, and the share of each has not been measured:

| Cases | Likely cause |
|---|---|
| All | The stale profile. We found no new round trip in payday, whose extra CPU is nearly all outside the kernel. |
| All, and most those with foreign keys | [One queue of triggers and key checks for a statement](bugs/each-writer-had-its-own-trigger-queue.md), which rewrote the path of every write |
| `journal`, `journal-hot`, `outbox`, if their further fall is real | They post through PL/pgSQL. Each call, lock and write there now [asks whether it needs a snapshot first](bugs/upsert-reads-after-its-wait.md), and the profile is stale for more of that code. We found no new round trip. `browse` posts in the same way, and fell no further. |
| `outbox` | [A commit that took the head of a queue waits for its locks to go](bugs/lock-outlives-its-transaction.md) |
| `orm` | [An id is no longer drawn ahead for a client that waits for each answer](bugs/values-drawn-ahead-go-stale.md) |

```sh
benchmarks/measure --nodes 24 --accounts 3000000 --each 'driver=pgbench clients=1440 seconds=10' '' sequence-cache=1000
benchmarks/measure-ledger --nodes 24 --styles touched -- --clients 576    # and so on, for each style
```

**All the sections below, and the pages that they link to, are from before the fixes.** Their other cases were not run again.

## A transfer, however it is written

The [styles](../benchmarks/ledger/styles) of `benchmarks/ledger`, with a million accounts, at `30039c87`. The ratio is our worst run over
PostgreSQL's best. **Only `journal-hot` meets its aim here.** The machine's host was busy during the first pair of runs. It had also spoilt the
search for our counts of clients, so these are the lowest that were tried, and leave much of the 20 ms unused.

| Style | Clients | tidepool | Clients | PostgreSQL | Ratio | Aim |
|---|---|---|---|---|---|---|
| `touched` | 576 | **61,088** (16.0); 78,349 (13.4); 80,070 (11.7) | 48 | 24,320 (4.6); 20,644 (5.8); 22,896 (5.0) | 2.5 | 4 |
| `journal` | 384 | **39,599** (15.5); 42,568 (15.2); 49,067 (12.7) | 48 | 19,482 (6.4); 19,240 (6.3); 18,964 (6.5) | 2.0 | 3 |
| `journal-hot` | 192 | **25,402** (13.7); 26,803 (13.0); 31,185 (11.2) | 12 | 2,365 (23.8); 2,396 (23.6); 2,353 (23.0) | 10.6 | 8 |
| `outbox` | 144 | **14,309** (16.1); 17,973 (12.3); 17,776 (12.7) | 48 | 9,055 (10.5); 10,321 (8.4); 11,739 (7.1) | 1.2 | 2 |
| `browse` | 96 | **9,151** (19.4); 12,355 (15.6); 12,408 (13.9) | 96 | 10,939 (17.9); 12,461 (15.9); 12,559 (15.5) | 0.7 | 2 |
| `orm` | 96 | **12,188** (19.5); 16,187 (14.4); 16,270 (13.8) | 96 | 10,476 (19.5); 12,385 (16.4); 12,644 (15.0) | 1.0 | 1.5 |

Three styles were then run again with more clients, at `56538da0`. The host was again busy during the first pair, where we broke the limit of
20 ms. **So the worst run misses in each.** The last column is for the other two, over PostgreSQL's best.

| Style | Clients | tidepool | PostgreSQL | The quiet runs |
|---|---|---|---|---|
| `touched` | 864 | **69,408** (23.4); 95,246 (17.2); 82,525 (18.6) | 18,700; 24,010; 21,310 | 3.97; 3.44 |
| `journal` | 576 | **43,141** (22.3); 62,288 (14.4); 57,363 (15.8) | 15,998; 19,305; 17,442 | 3.23; 2.97 |
| `outbox` | 240 | **19,441** (20.2); 23,681 (15.8); 22,300 (17.0) | 10,520; 11,706; 11,589 | 2.02; 1.90 |

In **single runs** at `30039c87`:

| | tidepool | PostgreSQL | Aim |
|---|---|---|---|
| [`computed-hot`; `joined-hot`](../benchmarks/spellings) | 21,425 (16.0); 24,116 (17.0) | 2,371 (21.9); 2,384 (28.4) | |
| `pgbench`'s tpcb-like, scale 100 | 27,067 with 192 clients | 17,711 with 96 | 2 ×: **missed** |
| sysbench `oltp_read_write` | 6,571 with 192 | 11,627 with 96 | 1.2 ×: **missed** |

TPC-C and pgledger have been timed only for 2 s on a busy machine, at about 0.8 of PostgreSQL. The steps from 1 to 24 nodes
fell into the host's busy time, and show nothing.

```sh
benchmarks/measure-ledger --nodes 24 --styles journal -- --clients 384
benchmarks/measure-ledger --postgres --styles journal -- --clients 48
benchmarks/oltp tidepool tpcb sysbench
```

## Payday

Blind increments, pipelined, with 3 million accounts and 1,440 clients. The first three rows are of `56538da0`, and the host was busy during their
first runs. All the rest are from just before `14ae2b3`, **with a stale compiler profile**. PostgreSQL did 25,535 a second (one run).

| | The runs | Nodes' CPU for a transfer | Aim |
|---|---|---|---|
| `419b471`, whose ids came in blocks | 128,389 (22.5); 158,181 (16.7); 186,337 (13.1) | 84 to 114 µs | |
| With `CACHE 1000` on the history's ids | **143,498** (16.6); 179,018 (15.4); 164,739 (14.3) | 89 to 106 µs | 1.4 × `419b471`, and 70 µs. It has 0.88 to 1.13: **missed** |
| With ordered ids, the default | **107,831** (24.7); 138,679 (17.6); 141,261 (18.1) | 113 to 136 µs | 75% of the aim above: **missed**. It has 75, 77 and 86% of that row |
| One node of 24 threads, `CACHE 1000` | **134,100** (18.9); 137,500 (19.3); 137,700 (19.0) | 92 to 94 µs | ahead of 24 nodes, and 50 µs: **missed** |
| Four nodes of 6, `CACHE 1000` | 129,000 (28.5) | 119 µs | ahead of 24 nodes: **missed** |
| As a function, `CACHE 1000` | 191,400 (12.4) | 88 µs | |

```sh
benchmarks/measure --nodes 24 --accounts 3000000 --each 'driver=pgbench clients=1440 seconds=10' '' sequence-cache=1000
```

The rest are **single runs**. The first five have 30 million accounts, 1,920 clients and `CACHE 1000`; the four with events use `tidepool workload`, whose clients
reconnect. With no event, its p99 at 150,000 a second was already 20 to 30 ms.

| Case of `benchmarks/measure` | Measured | Aim |
|---|---|---|
| `driver=pgbench rate=150000 warmup=10 seconds=300` | all done, but p50 22 ms and p99 1,464 ms: the machine was 90% busy | p99 20 ms: **missed** |
| `rate=150000 at=4:login:1440` | they took 2.2 s, on the same cores; the others' p99 rose to 909 ms | 40 ms: **missed** |
| `rate=150000 at=3:kill:node3` | longest wait 1.5 s; p99 as before, 20 to 24 ms, after 7 s | 2 s; under 20 ms within 10 s: the second **missed** |
| `rate=150000`, a store killed and started empty | p99 71 ms as it died, then 17 to 40 for the 27 s that were left; it caught up in 49 s | 40 ms until it has caught up |
| `rate=100000 at=1:roll:all` | longest wait 125 ms; the load ended 5 s before the roll | 1 s |
| `style=interactive clients=144` | 25,500 (12.2), against PostgreSQL's 19,585 (15.3) | 2 ×: **missed** |
| The same, `deferred`, 480 clients | 42,600 (20.9) | 3 ×: **missed** |
| `pgbench -S`, 192 clients, three warm runs of 4 s | one node 335,000 to 361,000; 24 nodes 259,000 to 313,000; PostgreSQL 416,000 to 438,000 | 1 × and 0.7 ×; the worst have 0.76 and 0.59: **missed** |
| All 24 nodes killed under load | a commit after 1.9 s | 3 s |
| Memory in a bulk load | at most 252 MiB above `--cache-mib` ([three shapes](profile-guided-builds.md#memory)) | 256 MiB |

## Month end

`benchmarks/month-end` runs these. **The targets, "no slower than PostgreSQL", are all missed.** At `c34b08e2` on a quiet machine
of 32 cores, four nodes, built without LTO, against PostgreSQL 15 with its default of two parallel workers:

| | Tidepool | PostgreSQL |
|---|---|---|
| `UPDATE` of 5 million rows (one run) | 41 s | 18.9 s |
| Summing those rows before they are swept | 7.8 s | 0.4 s |
| `CREATE INDEX` of 5 million scattered keys (one run) | 14.1 s | 1.9 s |
| `pgbench -i -s 50` (one run) | 29 s | 5.5 s |
| TPC-H at scale 1 with primary keys only, but for Q17 and Q20 (three alternating runs) | 42.7, 55.4, 55.1 s | 19.6, 20.8, 26.5 s |
| Q17 and Q20 together | 3.6 to 4.7 s | not run: it scans `lineitem` for each outer row |

All 22 answers are DuckDB's. Those runs showed that a report drew its tables to its own thread ([the journal](reports.md)).
That was mended in `a3b4492e`, which has run **only once, on 24 cores with a load average of 70**, and with 16 threads:

| | |
|---|---|
| The same 20 queries | 60 s, and PostgreSQL 25.5 s at the same time |
| Transfers on another table, 64 clients, 6 s | 17,963 a second at p99 12.7 ms |
| ... beside a report over a million rows that repeats | 17,253 at 9.6 ms |
| ... beside an `UPDATE` of those rows that repeats | 15,101 at 14.7 ms |
| That `UPDATE` and a cursor, while other nodes were killed eight times | both finished, with the right sums |

An `UPDATE` of 30 million rows with 256 MiB of cache took 372 s just before `f620ad5`, on as busy a machine. The largest
node's peak went from 354 to 558 MiB. Deleting 3 million of them took 56 s. Over 5 million, `count(DISTINCT)`, a running sum and EXCEPT
took 20, 26 and 15 s (PostgreSQL: 2.6, 3.8 and 5.1), and `NOT IN` 22 s (PostgreSQL was cancelled after 40).

The profiles are flat. One thread runs all of a statement's joins and writes, and each row of a batch is a lock and an install of
its own, twice with the sweep. What would help is one operation for each leaf, and several threads for one statement.

## Elsewhere

- Nodes with many threads: [the runtime's journal](one-runtime.md).
- Payday and a hot row on separate machines: [scaling](first-scaling-figures.md).
- History that outgrows the caches: [sizing](../docs/sizing.md).
- Backups under load: [the first version's figures](first-figures.md), not repeated since.
