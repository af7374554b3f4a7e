# The baseline: pages travel, and every write takes a lock

The tag `baseline` is commit `aa13203383ca1820485a55a8f017c94f476f699d`, the first that ran payday from
psql to disk. It is measured as the classic design: `--placement pages` and
`tidepool.increments = locked` ([why it is a setting](one-mechanism-for-placement.md)).

One otherwise idle 32-core virtual machine (AMD EPYC, on a shared host) held the server and the
clients. **3 million accounts, not 30 million**, to save time. pgbench through `payday/payday`, 96
clients, `--hot 6`, as fast as answered, 8 s a run with no warm-up, default caches and threads, three
stores. Three rounds, alternating with PostgreSQL 15.18 (one copy). Every audit passed, with no
retry, failure or error.

```sh
PGOPTIONS='-c tidepool.increments=locked' benchmarks/measure --nodes 24 --placement pages \
    --accounts 3000000 --each 'driver=pgbench clients=96 seconds=8' \
    style=interactive style=pipelined style=function      # and --nodes 1, --nodes 4, --postgres
```

Each cell has the three rounds in order. CPU is the median for a transfer, of all processes, pgbench
included.

| Server | Style | Transfers a second | p99, ms | CPU, µs | Pages moved for each |
|---|---|---|---|---|---|
| PostgreSQL | interactive | 17,617; 13,844; 17,270 | 16; 30; 14 | 952 | |
| | pipelined | 22,350; 8,871; 22,374 | 18; 112; 16 | 561 | |
| | function | 21,848; 20,680; 25,994 | 18; 17; 14 | 542 | |
| 1 node of 32 threads | interactive | 5,116; 4,816; 5,479 | 35; 37; 32 | 1,321 | 0 |
| | pipelined | 5,865; 4,659; 5,969 | 43; 43; 38 | 855 | 0 |
| | function | 5,741; 5,006; 5,782 | 35; 43; 39 | 845 | 0 |
| 4 nodes of 8 | interactive | 8,452; 7,677; 8,583 | 23; 55; 28 | 1,456 | 2.3 |
| | pipelined | 10,523; 7,999; 9,920 | 63; 165; 92 | 1,077 | 2.3 to 2.4 |
| | function | 10,638; 11,250; 10,778 | 82; 77; 71 | 1,008 | 2.3 |
| 24 nodes of 1 | interactive | 579; 1,090; 1,074 | 463; 102; 99 | 4,118 | 3.8 to 3.9 |
| | pipelined | 2,344; 1,048; 1,071 | 169; 110; 103 | 3,765 | 2.1 to 4.0 |
| | function | 2,748; 1,146; 1,152 | 108; 94; 95 | 3,473 | 2.1 to 4.0 |

Loading took PostgreSQL 3.1 to 3.3 s, and tidepool 13 to 19 s on one node, 17 to 18 s on four, and 18
to 24 s on 24. Nodes sent each other about 17 KB a transfer at four, and 14 to 29 KB at 24.

## What it says

- **Throughput falls as nodes are added, as expected**: to about a tenth from 4 nodes to 24, and a twentieth
  of PostgreSQL's. In six of the nine 24-node runs the median wait was 83 to 92 ms, close to the p99: nearly
  every transfer stood in one queue. We did not find out on which page.
- **Not expected: one node is slower than four**, though no page moves. It has 32 threads around one
  mutex, which is our guess at the cause; it was not profiled.
- **The machine is noisy.** PostgreSQL's second round coincided with the host withholding 181 s of
  processor time, against 8 and 30 s in the other two. Even its good rounds are well below the 40,000
  a second measured earlier with 30 million accounts, longer runs and the best count of clients. Compare
  within this table only.
