# Release 0.6, measured

`d6ca74a0` (0.5), `0544d2f4` (0.6) and PostgreSQL 18.6 took turns, in that order, three times on a fresh machine of 32 cores (AMD EPYC). Each tidepool was built by its own `scripts/package`, so only the later has BOLT.
The later one's runner drove all three, and every audit passed. A few fixes followed `0544d2f4`, up to `14a06dd1`, and were not timed. One of them changes a wait for a locked table.

[The benchmarks](../docs/benchmarks.md) have the method and every run of 0.6 and PostgreSQL. `benchmarks/results` has all three servers' runs, rounded and copied from what they printed.
The counts of clients came from a sweep on `e00529ee`, of which the host kept up to 19%, so they may not be the best. PostgreSQL now also had 96 clients in most cases, which gives it up to a fifth more than 48. So some ratios are below [0.4's](the-package-measured.md) for that reason.

| The time that the host kept, in s of all cores | `orm`, both paydays, `journal` | `browse`, `outbox`, `tpcb` | `sysbench`, `tpcc` | `other-*` | The rest |
|---|---|---|---|---|---|
| First round | **659** | 1.5 | 5.1 | 37 | 2.5 |
| Second | 3.2 | 1.2 | 5.5 | 11 | 3.5 |
| Third | 13 | 2.2 | 2.1 | 7.7 | 8.6 |

Each of those parts took 105 to 155 s. The first round of three cases lost 14 to 38% of its time, and that of `other-wallet` up to 9%. **By our rule, the worst of three, those four have no score,** nor has `d6ca74a0` in its three.
Their ratios below are of the other two rounds. There was no time for a fourth.

## The goals

All of these are missed, except in three of the other banks.

| Case | Nodes' µs | Goal | Ratio | Goal |
|---|---|---|---|---|
| `orm` | 897 | 500 | 1.60 | 2.5 |
| `payday-interactive` | 365 | 220 | 2.14 | 3 |
| `payday` | 102 | 80 | 6.41 | 7.5 |
| `journal` | 240 | 160 | 2.85 | 4 |
| `browse` | 967 | 580 | 1.52 | 2.3 |
| `outbox` | 584 | 380 | 1.63 | 2.6 |
| `tpcb` | 763 | 420 | 1.52 | 2.1 |
| `sysbench` | 2,318 | 1,300 | 0.64 | 1.1 |
| `tpcc` | 5,889 | 3,300 | 0.88 | 1.3 |
| `other-stamps`, `-books`, `-wallet` | | | 2.87, 1.89, 1.62 (met; the last by two runs) | 1.5 |
| `other-holds`, `-cards`, `-remit`, `-moves` | | | 1.39, 1.31, 1.16, 0.90 | 1.5 |

| Other goal | Result |
|---|---|
| 350,000 instructions for `orm`, and 15,000 for a read by key | Missed when [last counted](flat-programs.md#what-it-gained), and not counted again |
| At 780 a second for each thread, a transfer costs at most 1.1 times what it does at full load | Missed: 365 µs against 112, or 3.3 times, with `payday-paced` on 3x8 |
| With three clients, `orm` is as quick as on PostgreSQL with two standbys, and has 0.7 of one copy's rate | Missed: 0.90 and 0.63, in one run |
| No case loses over 5% | Missed against 0.5, as the next table shows |

**The kernel is now the larger part** wherever statements come one at a time: 586 of `orm`'s 897 µs. No profile reaches that. Only fewer frames and wake-ups do.

## Against 0.5

| A second | `d6ca74a0` | `0544d2f4` | Change of the median | Nodes' µs, user + kernel | Frames |
|---|---|---|---|---|---|
| `orm` | (7,361); 22,627; 21,298 | (8,540); 21,226; 21,364 | -3% | 352 + 491 to 311 + 586 | 14 to 18 |
| `payday-interactive` | (28,668); 47,593; 44,649 | (25,465); 47,066; 45,171 | 0% | 152 + 226 to 137 + 228 | 7.2 to 7.4 |
| `payday` | (60,339); 123,064; 114,627 | (107,469); 182,077; 170,968 | **+49%** | 86 + 92 to 68 + 34 | 5.4 to 2.8 |
| `journal` | 61,282; 67,668; 62,518 | 64,488; 65,558; 60,484 | +3% | 174 + 84 to 157 + 83 | 9.7 to 9.6 |
| `browse` | 21,379; 21,919; 21,006 | 23,237; 21,621; 21,742 | +2% | 499 + 542 to 427 + 573, at 168 clients | 23 to 26 |
| `outbox` | 27,112; 26,352; 26,431 | 27,036; 27,516; 21,675 | +2% | 316 + 318 to 280 + 304 | 18 to 18 |
| `tpcb` | 26,114; 26,760; 26,796 | 23,098; 23,836; 23,245 | **-13%** | 242 + 470 to 226 + 537 | 15 to 18 |
| `sysbench` | 8,485; 8,300; 8,691 | 8,569; 8,339; 9,126 | +1% | 1,149 + 1,272 to 1,020 + 1,290, at 192 | 50 to 49 |
| `tpcc` | 2,601; 2,658; 2,606 | 2,375; 2,307; 2,429 | **-9%** | 2,934 + 2,624 to 2,803 + 3,086 | 102 to 122 |
| `orm`, three clients on 3x1 | 1,340 | 1,245 | **-7%** | 364 + 649 to 330 + 758 | 9.8 to 15 |

The disturbed runs are in brackets, and left out of the medians. Only `payday`'s gain lies beyond the runs' range. It now keeps to the limit with 1,800 clients, where 0.5 was near it with 1,080; at 1,080 the gain is 24%.
The third run of `outbox` had a p99 of 20.7 ms with 264 clients, at 25,740 a second, so its run with 192 counts. In the earlier sweep, three clients had lost 25% (1,202 to 900, one run).

**`tpcb` and `tpcc` have lost,** in every round. Both send a fifth more frames, as `orm` does. We take those for [the proof against frozen machines](clocks-that-stop.md#receipts), which makes an answer from memory wait for an echo, but did not test that here.

## Nodes of several threads

3x8, one run each, of the same package. The host disturbed all but the last, so only the costs say much. In the three quietest, the kernel takes a quarter to a third less than on 24x1, with far fewer socket writes.

| Case, clients | A second | p99 in ms | Nodes' µs, user + kernel | The host kept |
|---|---|---|---|---|
| `orm`, 168 | 9,238 | 56 | 344 + 618 | 28% |
| `payday-interactive`, 288 | 19,577 | 29 | 180 + 279 | 27% |
| `payday`, 1,200 | 73,581 | 27 | 88 + 46 | 27% |
| `journal`, 480 | 29,585 | 29 | 196 + 90 | 25% |
| `browse`, 192 | 15,650 | 23 | 462 + 389 | 15% |
| `outbox`, 216 | 23,896 | 16 | 350 + 220 | 4% |
| `tpcb`, 192 | 19,258 | 33 | 270 + 386 | 6% |
| `sysbench`, 192 | 8,967 | 34 | 1,051 + 832 | 1% |

`queries` and `bank-jobs` ran on a plain build of `af401925`, before `locks_in_turn` was turned on. An earlier try of `bank-jobs` was ended by our own limit of 100 s, during PostgreSQL's turn.
The plain build's costs in the benchmarks' page are of `5a4a9fdf`.

## Against the first version

`aa13203` and `af401925` as plain release builds, both under the first one's `benchmarks/measure` with `pgbench`: 24x1, 100,000 accounts, 4 s without a warm-up. Every audit passed.
Each cell has three rounds in order, as transfers a second (p99 in ms). The host kept 0.4, 44 and 79 s of processor time in those rounds of 45 s, so trust the first.

| Style, clients | `aa13203`, as [the baseline](baseline.md) | `aa13203`, with its defaults | `af401925` |
|---|---|---|---|
| Interactive, 96 | 1,171 (93); 1,152 (96); 969 (119) | 16,740 (51); 8,316 (83); 1,193 (166) | |
| Interactive, 288 | | 23,407 (255); 18,804 (265); 15,781 (273) | 30,598 (21); 23,472 (24); 22,377 (24) |
| Pipelined, 96 | 1,291 (87); 1,155 (95); 829 (173) | 35,313 (5); 30,047 (6); 20,360 (10) | |
| Pipelined, 1,080 | | 107,308 (21); 99,678 (21); 76,544 (25) | 104,480 (16); 75,328 (24); 78,758 (27) |

In the first round, today's build has 26 and 81 times the rate of the baseline, where pages travel and every write takes a lock. **Over that commit's own defaults the gain is far smaller.**
A statement at a time, it is 1.3 times the rate at a twelfth of the p99. Pipelined, a plain build gains no rate, and a transfer costs the nodes 182 µs where it cost 140. The package's profile comes on top of that.
The two do not keep the same promises: [ordered ids](ordered-sequences.md) and [the proof against frozen machines](clocks-that-stop.md) came later. What each of those costs here was not measured.

## Faults at 100,000 a second

Plain builds, with the command of [what faults cost](../docs/faults.md#measured). The goal was no wait over 0.5 s for a node or 1 s for a zone, and a p99 under 20 ms again within 3 s, also while a backup is away. Every audit passed.

| Longest wait in ms (the seconds with a p99 over 20 ms) | `d6ca74a0`, quiet | `5a4a9fdf`, quiet | `af401925`, busy; what the host kept |
|---|---|---|---|
| `killed-node` | 213 (4) | 214 (4) | 312 (3 to 12); 11% |
| `silent-node` | 442 (4, 9) | 445 (4, 5, 9, 12) | 507 (all); 9% |
| `silent-zone` | 1,634 (4 to 6, 9, 10, 12) | 787 (4 to 6, 9, 10, 12) | 794 (all but 8); 0.6% |
| `killed-coordinator` | | | 303 (all); 4% |
| `silent-node`, with the backup away | | | 598 (all); 1.2% |

The fault comes after second 3, and heals after second 8. On the quiet machine the goal is met, though the p99 rises again when the silent ones return. **With the backup away, its only run missed it.**

The busy runs came first, and we suspected a regression, since two of them had a p99 of over 60 ms before the fault while the host kept little. The quiet pair shows none. So that share does not show all that a busy host does. We guess at its disk.

**Overload** missed its goal of 90% of the capacity: [58% and 39%](../docs/overload.md#measured), on `af401925`. Clients that close gave up 624,108 times, and 1,699 commits came too late for them. Those that cancel did so 302,430 times, with 1,912 too late.
No node was evicted. A transfer that was answered in time cost the nodes 517 and 1,172 µs, against 191 and 298 at capacity. `statement_timeout` and a death were not run.

## Early refusals starve a few

`other-remit` is REPEATABLE READ, and one payee in ten is drawn from a Zipf curve. In three runs with up to 192 clients, `pgbench` gave up on 22, 22 and 27 transactions, after 100 tries each. With only 96 it gave up on none in three. One run each on a quiet machine, plain builds:

| | A second | p99 in ms | Retries | Given up |
|---|---|---|---|---|
| `d6ca74a0` | 5,005 | 63 | 1,595 | 0 |
| `5a4a9fdf` | 13,549 | 25 | 16,300 | 27 |
| The same, with `early_refusals=off` | 5,443 | 59 | 1,679 | 0 |
| PostgreSQL 18 | 15,816 | 29 | 4,437 | 0 |

A doomed waiter now fails at once, so it tries ten times as often, and a retry has no priority. The switch stays on for its rate.

## Tails with many clients

`other-wallet` at 168 clients, `other-books` at 312 and `other-moves` at 192 have a p99 of 50 to 160 ms, with a p50 of 10 to 17. So has `d6ca74a0` (67, 173 and 43 ms), so that is no new loss.
`other-holds` at 144 seemed to have lost 9% on a busy host. On a quiet one it did 17,628 a second against 18,012, with 22.7 frames against 19.1.
Taking turns on the busy host had blamed `chains` (1.4 times the rate without them, with quartiles of 0.96 and 1.81). On the quiet one, `chains=off` did only 16,372.
