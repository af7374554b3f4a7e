# Queries on every shard

**Problem.** Owners filtered and summed their pages, but one thread did every join, sort and window. On 24 nodes the bank's `subtotals` took 7.8 s, against 3.1 s on PostgreSQL.
[The design](../crates/sql/query/src/workers/README.md) is workers, stages and exchanges.

| Question | Chosen | Not built, and why |
|---|---|---|
| What is sent | The planned fragment | The statement, to be planned again: nodes have different samples, so their plans would differ, and temporary tables would be unknown. |
| Who cuts the ranges | The owners of the inner pages | The leader's routes: after a load they take a thousand leaves for one. |
| How rows are exchanged | Stage by stage, kept by the receiver | Pipelines: each worker would need several tasks, and credits could deadlock a merge. |
| Errors, and a dead worker | The leader holds all rows back, and starts again | Redoing one worker's ranges: its inbox has rows from all the others, who would have to keep what they sent. |
| Bloom filters | Each worker makes a part, and sends that to all | Sending every key to all: 384 MB for two million keys, against 72. |

**On 32 quiet cores,** 24 nodes of one thread, one run each, with PostgreSQL 18 allowed 32 workers. Each time includes about 45 ms for starting `psql`.

| Seconds | `0e0e9ad1` | Now | PostgreSQL |
|---|---|---|---|
| TPC-H at scale 1, without Q17 and Q20 | | 3.48; 3.16 the second time | 12.07 |
| The same without Q13 and Q18, which are half of PostgreSQL's time | | 3.05 | 5.98 |
| Q17, Q20 | | 0.16, 0.17 | over 6 each |
| All 22, the second time: 24 nodes; 12 nodes on 16 cores | | 3.45; 4.55 | |
| The bank at 50,000 accounts: `statements` | 2.01 | 0.51 | 1.28 |
| `reconcile` | 1.04 | 0.18 | 1.69 |
| `turnover` | 3.22 | 0.19 | 1.55 |
| `laundering` | 0.87 | 0.15 | 0.41 |
| `dormant` | 0.19 | 0.10 | 0.10 |
| `subtotals` | 7.78 | 0.26 | 3.06 |
| `interest` | 1.26 | 0.95 | 0.69 |
| `salary`, `holds`, `standing_orders`, `fees` | | 0.46, 0.15, 1.97, 1.18 | 0.30, 0.14, 0.68, 0.65 |

The eleven jobs are 1.8 times as fast as on PostgreSQL in the geometric mean, and the five reports 4.8 times. The five jobs that lose are made of statements on a few thousand rows at most,
which one thread runs. Twice the cores take 0.76 of the time, or 0.69 without `psql`. The goal was 0.6, and where the rest goes was not found. Scale 10 was not run.

Beside the reports, 200 payments a second had a p99 of 8 to 10 ms. A run at 30,000 a second says nothing: the host kept up to a fifth of the time, and payments fell behind with no report too.

**What the first profiles led to.** CPU of eight nodes on a busy machine, in seconds. These came in one build, so each is shown by the query that it was for.

| Change | Query | Before | After |
|---|---|---|---|
| One shared pass in place of probes, chosen when the outer rows have been counted | `largest_three`; `overview`; Q21 | over 24; 21.7; 6.3 | 0.8; 1.5; 2.7 |
| Results of an expression of one date are kept; a join of over 20,000 rows is dealt out | `turnover` | 4.8 | 1.9 |
| The same, with SQL functions inlined in select lists, and grouping sets dealt by their finest key | `subtotals` | 11.5 | 3.6 |
| A small table's filter is made before the stages below it | Q11 | 2.1 | 0.5 |
| What an OR says of one table is not counted twice | Q7 | 8.1 | 2.1 |
| All together | TPC-H | 66 | 37 |

Kernels that reuse their buffers, and warming the pages of postponed scans, took Q6 from 1.35 to 1.12 s. That is within this machine's noise.

**Wrong guesses.** That a probe costs a few scanned rows, as the serial planner has it. Its time is hidden by batching, but its CPU is about 25 µs, against 0.15 for a row at home.
And that a broadcast is best for any small side: 50,000 accounts outgrow a core's cache, and each probe then misses four times. Dealing both sides makes the tables small, so hash probes were never batched.

**Left.** A scan of 90,000 leaves costs about 10 µs each, mostly in cache misses. One written table, however small, makes its whole subtree serial. A worker's death restarts the whole subtree.
