# The first version's figures

These were measured up to `419b471`, before shards, chains and ordered sequences. Many have not been repeated since.
[docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

**The target of 150,000 transfers a second for five minutes at a p99 of 20 ms is not met.** For 15 s at a
time, 24 nodes did 152,000 and 158,000 pipelined transfers a second at a p99 of 16 ms, and **109,000 at
25 ms** in the worst of three runs, which is 4.4 times PostgreSQL's best. Offered 150,000 for five minutes,
they fell seconds behind. Offered 110,000, they kept up, at a p99 of 39 ms.

One 32-core virtual machine (AMD EPYC) held 24 nodes, three stores syncing to its one disk, and the
clients. Checkpoints were running, and every figure's audit passed. The host is shared, and at times takes
cores away, which costs up to a third of the throughput; *stolen* is that time, in seconds over all cores.
PostgreSQL does 60% of what it has done on a better machine.

## The main job

Commit `0933d1a`, 30 million accounts, default settings, unless stated. A *case* is run like this, and
The pictures were drawn from [these figures](first-figures.toml).

```sh
benchmarks/measure --nodes 24 --accounts 30000000 --settle 10 'driver=pgbench clients=1440 seconds=15'
benchmarks/measure --postgres --accounts 30000000 --settle 3 'driver=pgbench clients=96 seconds=10'
PGOPTIONS='-c tidepool.increments=locked' benchmarks/measure --binary BASELINE --nodes 24 \
    --placement pages --accounts 100000 'driver=pgbench clients=96 seconds=3'
```

### As fast as it is answered

Three rounds with `driver=pgbench`, alternating with PostgreSQL 15 and [the baseline](baseline.md).
Each cell has transfers a second and the p99 in ms, with our worst in bold.

| Case | tidepool | PostgreSQL | Baseline |
|---|---|---|---|
| `clients=1440 seconds=15` (pipelined) | 157,800 (16.2); **109,190** (25.0); 152,378 (16.1) | 22,422 (16.9); 24,611 (14.7); 21,889 (16.7) | 1,192; 1,224; 1,286 |
| the same, `style=function` | 169,917 (15.5); **109,630** (24.0); 163,415 (15.0) | 22,498 (16.5); 26,668 (14.1); 25,485 (15.1) | 1,137; 1,120; 1,249 |
| that with `protocol=simple seconds=8` | 168,633 (16.5); **128,558** (21.4); 161,837 (15.4) | | |
| `style=interactive clients=144 seconds=8` | 27,420 (10.7); **19,827** (16.0); 24,094 (12.4) | 15,762 (15.3); 19,271 (12.2); 21,041 (11.3) | 1,102; 1,105; 1,224 |
| that with `clients=480 set=tidepool.increments=deferred` | 32,678 (32.7); **26,562** (38.8); 29,275 (34.9) | | |
| Loading with `tidepool workload`, s | **22.9**; 10.7; 13.2 | 28.4; 29.8; 31.1 | |
| Stolen in the round, s | 6; 191; 30 | 76; 7; 2 | 1; 0; 0 |

- 3.5 times PostgreSQL is met, in both styles, by our worst run against its best. So is 80% for the
  simple protocol (99% at least, in function style), and loading.
- Interactive is ahead in each round, by 3 to 74%, but our worst run is 6% behind PostgreSQL's best.
- `deferred` is 1.4 to 2.1 times PostgreSQL, where 2.5 was wanted: **missed**.

PostgreSQL keeps one copy and has 96 clients, for 7 to 10 s; 64 and 144 gave 21,078 and 22,160. The baseline
has only 100,000 accounts, because a run with 3 million did not end in the minute allowed; its p99 is 85 to
98 ms. `pgbench` uses TLS with tidepool, which offers it, and not with the peer, which doesn't.

### At an offered rate

Single runs with `clients=1536`. A wait counts from when the transfer was due.

| Case | Commit | Done a second | p50; p99; p99.9, ms | Stolen, s |
|---|---|---|---|---|
| `driver=pgbench rate=150000 seconds=300` | `0b41a4b` | 141,543 | 20,922; 34,202; 36,683: **missed** | 358 |
| the same, `style=function` | `0933d1a` | 149,945 | 17; 3,399; 6,334: **missed** | 46 |
| `rate=150000 seconds=150` (`tidepool workload`) | `0b41a4b` | 150,377 | 22; 1,616; 1,687: **missed** | 77 |
| `driver=pgbench rate=110000 seconds=223` | `0933d1a` | 110,019 | 7; **39**; **466** | 15 |

The first run did 87,000 to 141,000 for 160 s, and then about 163,000. In the second, some clients fell
behind while the host took cores away, and never caught up; even before that, a typical second had a p99 of 50 ms. The
third had a p99 of about 19 ms in its last 40 s. In the fourth, `pgbench`'s logins leave a backlog for 5 s; without the
first 10 s, the p99 is 19.8 ms and the p99.9 is 70. No run stalled for a second, or lost throughput as history grew.

The limit is CPU, of which 150,000 a second leaves little to spare: a pipelined transfer takes 102 µs in the
nodes, 13 in the stores and 50 in `pgbench`. [The journal](where-the-cpu-goes.md) has the profile.

![p99 against offered load](first-figures-load.svg)

The case is `clients=1536 rate=R seconds=6 warmup-seconds=2`. The host took up to a tenth of the cores during
our last two points; on a calm one, 120,000 has a p99 of 10 ms (the store's failure, below).

![Throughput against nodes](first-figures-nodes.svg)

With `--nodes 1`, `4` and `12` (`driver=pgbench seconds=8`, 1,440 clients but 480 for one node; single runs, with 49,
2 and 17 s stolen): 49,795, 120,332 and 120,183, at a p99 of 19, 31 and 21 ms. Four nodes should match 24,
and on a calm host reach under 80%: **missed**. The baseline's 1 and 4 nodes are from its journal.

### Through failures, and too much load

Single runs of `tidepool workload`, with 1,536 clients at a rate and 1,440 without.

| | Wanted | Measured | Commit; case |
|---|---|---|---|
| A node is killed, at 120,000 | no wait over 3 s; p99 under 20 ms within 10 s | 1.71 s; after 5 s | `0b41a4b`; `rate=120000 seconds=18 at=3:kill:node3 at=10:restart:node3` |
| One is paused for 10 s | the same | 1.67 s; after 6 s, with one later second at 24 ms | `0b41a4b`; `rate=120000 seconds=22 at=3:pause:node7 at=13:resume:node7` |
| Both at peak, 140,000 to 169,000 | the same | 1.77 and 1.92 s; after 2 s, but it **did not stay under**: later seconds had up to 21 and 32 ms | `0b41a4b`; without `rate` |
| A node is killed at peak, with the shorter replay; 3 million accounts | the same | 1.56 s; 16 to 18 ms in each of the three seconds after | `893d69b`; `seconds=6 at=1:kill:node5` |
| A store returns empty, at 120,000 | p99 ≤ 40 ms | 18 ms in the worst second, but **it had not caught up** when the run ended, 21 s later | `0933d1a`; `rate=120000 seconds=25 at=2:kill:store1 at=3:swap:store1 at=4:restart:store1` |
| 5,000 connections | 90% of peak | 221,446 at p99 69 ms, the most of any run here | `0933d1a`; `clients=5000 seconds=6` |
| Twice the load | the same | 180,427: above the closed-loop rounds, but **81%** of the row above | `0933d1a`; `rate=320000 seconds=6` |

In the last two, no lease was lost, and no node's memory rose above its earlier peak of 840 MiB.

![Throughput and p99 through a node's death](first-figures-death.svg)

## A whole day

Transfers with idempotency keys, a tenth of them with `SELECT ... FOR UPDATE`; three reads for each,
half of them of rows just written; a payroll batch every second; a total every five. 24 nodes, 3 million
accounts, **single runs of 4 s**. Each cell has transfers a second, then the p99 in ms of all transfers,
and of those on hot rows. [The journal](a-whole-day.md) says what made the difference.

| Case | Commit | tidepool | PostgreSQL, at its best count of clients |
|---|---|---|---|
| `scenario=day clients=720` | `5d29c3e` | **47,700** (14.4; 14.8): 2.2 × | 21,700 (17.8; 18.5) |
| `clients=720`, three runs of 5 s on the final code | `893d69b` | 50,400 (**24.7**); 46,400 (**25.6**); 38,200 (**27.5**): **missed** | 19,500 and 20,200 (11.9), with 96 clients |
| `clients=1200` | `5d29c3e` | 56,600 (20.3; 21.6) | |
| `clients=720`, on a busier host | `4af160d` | 43,200 (15.7; 16.1): 2.2 × | 20,000 (10.7; 10.8) |
| `locking-style=interactive` | `4af160d` | 39,600 (**24.9**; 36.7) | 19,500 (11.2; 12.2) |
| `style=interactive clients=240` | `4af160d` | 19,800 (**59**; 99): **missed** | 14,300 (6.5; 7.3) |

With 30 million accounts and 960 clients, the batches and totals cost nothing that could be measured:
34,700 with them and 33,800 without (`2432886`, through the relay, which this mix no longer uses). A
total then took 8 s. The runs at `4af160d` had `TIDEPOOL_RELAY=never`, as is now chosen for them anyway.
`5d29c3e` and `2432886` were measured just before they were rebased. The final code does as many at a
worse p99, perhaps because [its loops are pinned](cores-and-caches.md); two more runs, while the host
was slow, gave only 23,300 and 28,700.

| Payday, interactive, `pgbench` | Commit | tidepool (p99, ms) | PostgreSQL |
|---|---|---|---|
| 144 clients | `4af160d` | 23,900 (19.1) | 20,100 (11.9) |
| `deferred`, 240 clients | `5d29c3e` | 33,800 (15.7): 1.6 ×, **missed** | 20,800 (18.1) |
| `deferred`, 720 clients | `5d29c3e` | 48,000 (31): 2.3 × | |

The default is limited by the busiest fee account, which is held for a round trip to the client.
`deferred` is limited by CPU: `pgbench` takes 210 of the 560 µs, and half of the nodes' share is socket calls.

```sh
benchmarks/measure --nodes 24 --accounts 3000000 --each seconds=4 'scenario=day clients=720'
benchmarks/measure --postgres --accounts 3000000 --each seconds=4 'scenario=day clients=128'
PGOPTIONS='-c tidepool.increments=deferred' benchmarks/measure --nodes 24 --accounts 3000000 \
    --each seconds=4 'driver=pgbench style=interactive clients=720'
```

## Everything else

Commit `10ec7ec`, `tidepool workload`, 3 million accounts, 1,200 clients, **single runs**, unless stated.
The last column is the case to give to `benchmarks/measure --nodes 24`. PostgreSQL's figures are the
best of three at `3fcee38`, so not from the same run. These have not been repeated since.

| Hot rows | Wanted | Measured | Case |
|---|---|---|---|
| Pages moved for each commit | ≤ 0.02 | 0.003 to 0.007 | |
| `--hot 6` against `--hot 0` | ≥ 90% | 115,900 against 109,200 | `hot=0` |
| `--hot 100`, pipelined | ≥ 70%; 10 × PostgreSQL | 112,200: 103%; 22 × 4,994 | `hot=100` |
| One employer pays everyone | 30,000 | 102,500 | `scenario=employer` |
| Interactive, `--hot 100`, `deferred` | 5 × PostgreSQL | 47,600: 11.6 × 4,087 | `style=interactive hot=100 clients=360 set=tidepool.increments=deferred` |
| The same, default and `locked` | | 3,447 and 1,459 | `clients=48` |
| Each node on its own accounts | beats `operations` | 169,700 against 132,100 | `scenario=ranges warmup-seconds=6` |
| Hot rows change every 3 s | no second under 80% | 87% | `scenario=shifting skew=30 seconds=9` |
| Read-mostly, against `operations` | within 10% | **86%** straight after private ranges; 21,900 to 24,600 fresh, against 21,500 in another run | `scenario=read-mostly` |

[All modes at 1, 4, 12 and 24 nodes](placement-modes.md).

| Load | Wanted | Measured | Case |
|---|---|---|---|
| Interactive: default; `locked` | ahead of PostgreSQL | 29,200 at p99 10 ms; 14,900 at 208 ms | `style=interactive clients=120` |
| Interactive, `deferred` | 2.5 × PostgreSQL | 54,300 at 14 ms: 2.6 ×, with a cheaper client | `clients=360` |

| Faults, at 100,000 a second | Wanted | Measured | Case |
|---|---|---|---|
| A node is killed (three runs, `3fcee38`) | no wait over 3 s | 1.53; 1.48; 1.48 s | `rate=100000 at=1:kill:node0` |
| A store is killed, or paused | no wait over 500 ms | 166 ms; 197 ms | `at=2:kill:store1` |
| A node leaves and returns | no wait over 1 s | 74 ms | `at=2:term:node0 at=5:restart:node0` |

Single runs on another machine of the same kind, commit `911e401`: function style with `--hot 100` did
102,600 a second against 101,400 with `--hot 0`. With private ranges, 97% of row operations were local.

For 6 to 48 nodes on separate machines, see [scaling](first-scaling-figures.md).

## Toward 3 TB

**Half the cached throughput is missed, and so are the limits on memory and on a store's catch-up.** These
are single runs with 24 nodes and 1,080 clients, on a host that was at times very noisy. `scenario=statements`
reads some account's last ten transfers for every ten that it posts. Bytes are for all three copies.

| Old transfers | Caches | Stores | Commit | A second (p99, ms) | Bytes written a transfer |
|---|---|---|---|---|---|
| 30 million | hold it all | 3 | `5f12820` | 123,859 (14) | 793 |
| 30 million | 302 MB, about a seventh | 3 | `5f12820` | 30,294 (74): 24% | 2,458 |
| 12 million | 201 MB of 928 | 3 | `ad12424` | 44,755 (53): about 36% | 1,567 |
| 12 million | 201 MB of 925 | 12, on one disk | `ad12424` | 37,885 (41) | 1,780 |

The first two have a million accounts and the others half a million, so the 36% is only a guide. The
page lanes' three threads and [the cost of a miss](cache-misses.md) are the limit. **Four runs of
`ad12424` gave no result in the time that they were allowed**, because [their audits take long](store-threads.md), where newer figures are too: 32 million old
transfers (150 s; the only one at ten times the caches), 6 stores (48 s), the stores' files kept out of the kernel's
cache, and whole images. So it has not been shown on a cluster that bytes and recovery stay level as history grows.

```sh
benchmarks/measure --nodes 24 --stores 3 --accounts 500000 --load history=12000000 \
    --each 'clients=1080 seconds=6 scenario=statements' '' 'cache-mib=8 warmup-seconds=6' \
    'rate=30000 seconds=7 at=2:kill:node3' at=0:forget:stores
```

| Also | Wanted | Measured | Commit; case |
|---|---|---|---|
| A node is killed, with small caches, at 30,000 a second | no wait over 3 s | 1.9 s | `ad12424`; above |
| Memory with 64 MiB of cache, 24 and 3 nodes: payday's load of 6 million accounts, and its run | 320 MiB | 249 MiB; 384 MiB, in the load: **missed**. With `workload load`, 573 and 461 | `893d69b`; `--cache-mib 64` |
| Memory with 8 MiB of cache, loading 20 million accounts | 264 MiB | 377; 453 MiB: **missed** | `5f12820`; `ad12424`; `--cache-mib 8` |
| A store returns empty, at 100,000 a second | p99 ≤ 40 ms | 33 ms in the worst second of the first 17, ready after 31 s; but 95 ms while its old files were deleted from the shared disk | `5f12820`; `at=3:kill:store1 at=4:wipe:store1 at=7:restart:store1` |
| The same at 120,000, with `swap` for `wipe` | p99 ≤ 40 ms | **missed**: it fell behind by up to 1 s, and the store was not ready after 22 s | `ad12424`; `rate=120000` |
| From 6 stores to 9 (4 nodes, 8,000 a second, a busy machine) | under load | 3.8 s, with p99 up to 198 ms | `d2bb524`; `--stores 6 at=3:add:stores` |
| Bytes a transfer, deltas and whole images (2 nodes, 5,000 a second) | | 736 and 14,345 | `d2bb524`; `TIDEPOOL_DELTAS_PER_IMAGE=0` |

One store alone, with tiny pages and 128 MiB for its index, on a busy machine (`f3a4ca7`). Before, 2 million
pages took 4 s and 405 MB.

| Pages | Boot | Index in memory | Bytes a write |
|---|---|---|---|
| 2 million | 2.0 s | 17 MB | 33 |
| 4 million | 1.5 s | 16 MB | 35 |
| 8 million | 1.8 s | 135 MB | 33 |

```sh
cargo run --release -p tidepool-store --example history -- --dir /var/tmp/history --pages-in-use 20000
```

## Operating under load

Commit `b45e290`, on a quiet 32-core machine whose host was at times short of cores. Every run that
finished passed its audit.

| | Asked | Measured | Case |
|---|---|---|---|
| A whole backup: 3 one-thread nodes, 1M accounts | at most 20% | 34,600 a second during its 16 s, 34,700 before and after | `clients=120 at=7:backup:once` |
| 24 nodes and 30M accounts, `893d69b`, one run | the same | 159,000 in the first 30 s of the backup, between 177,000 and 170,700: 9%. Before it was made to rest (`73ca1f9`), 23% over 70 s, and it took 96 s | `clients=1440 seconds=30 at=0:backup:follow` |
| Encrypted links, 24 nodes, two pairs | measure it | 99,800 to 95,900 a second, and 108,800 to 96,300; a node's CPU for a transfer 127 to 132 µs, and 122 to 134. One encrypted run had a wait of 3.3 s, which is unexplained | `TIDEPOOL_ENCRYPT_LOOPBACK=true` |
| Every store and 24 nodes restarted in turn, at about the machine's capacity | no wait over 1 s | **missed**: 53,000 to 103,000 a second for 30 s, and the backlog reached 7.6 s | `rate=100000 at=2:roll:all` |
| The same at 40,000 a second, with 3M accounts, on a shared machine | the same | 509 ms; all 27 restarts took 7 s | `rate=40000 at=1:roll:all` |
