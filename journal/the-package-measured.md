# The package against PostgreSQL 18.6

One fresh machine of 32 cores (AMD EPYC), and `scripts/package` on `cdaaf210`. That lacks `df04dd81`, which changes when a commit with a hot row sends its installs.
As of `e00529ee`, docs/benchmarks.md has every run that gave a result, and `benchmarks/results` each one's costs, rounded and copied from what the runs printed. tidepool went first in each pair.

Of the goals, `bank-call` (2.5), `bank-recent` (1) and five of the seven other banks (1.3) are met. The rest are missed: `orm`, `payday-interactive` and `bank-statements` (2.2), `browse` (2), `outbox` (3), `journal` (4.5),
`journal-hot` (18), `touched` (6), `payday` (7), `tpcb` (2.5) and `sysbench` (1.1). The two runs of `payday` that kept to the limit come to 5.5. In one run of `other-remit`, which is REPEATABLE READ, `pgbench` gave up on two transactions.

| In order | `vcpu_wait_s` of each turn of 41 to 341 s |
|---|---|
| First round | 17.05 (`orm` to `touched`); 2.76; 1.74; 0.38; 1.91 |
| Five minutes of payday | 1.74 |
| Second round, and the two cases of history | 0.73; 7.11 (with the `payday` that passed its limit); 6.26; 0.26; 1.14; 3.80; 0.91 |
| Third round, without the other banks | 1.34; 1.26; 0.98; 0.66 |
| Month-end, the feed and the standby | 1.15; 1.28 |

## Five minutes at 150,000 a second

Every 10 s had the offered rate, and the brief audit passed. The p99 was 32.4 ms and the p99.9 112, against goals of 20 and 100. Four seconds had a p99 of 117 to 153 ms, three of them in a row; we don't know why.
Most of the first 120 had 20 to 30 ms, and most of the last 90 had 14 to 20. The index starts empty, and the backup read rows for 209 s, so either may be the reason.

A transfer took the nodes 78 + 38 µs, the stores 17, the generator 22 and the backup 5, and 50 were idle. The stores cleaned only 2 bytes for each, **so this does not show the rate under cleaning.**

An eighth of that bank ran for 480 s on three nodes and four cores, through cleaning. Its logs stayed between 46 and 106 MiB on a store, a store's memory ended near 265 MiB, and its files at 1.3 times its pages.
It fell 142 s behind an offered 15,000 a second while we ran tests on the same cores, and gained again afterwards. So its rate says nothing.

## What gave no result

| | Why |
|---|---|
| `0f2cabe1` | Its build, beside the package's and limited to 430 s, made no program. |
| TPC-C, twice on each server | Our limit of 90 s ended each run after its measuring, and before its audit had finished. PostgreSQL had done 2,156 and 2,152 new orders a second. Our rate was not in the output that was kept. |
| The first run of `other-remit` | `pgbench` gave up on two transactions, which it does after serialization failures or deadlocks. It did 11,546 a second, and the second run 18,886. Not traced. |
| pgledger | Its source was not to be had there. |
| TPC-H, the bank's jobs, restore, 6x4, 1x24, TLS, added delays | The time ran out. |
