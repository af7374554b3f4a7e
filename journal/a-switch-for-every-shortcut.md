# A switch for every shortcut, and the first verdicts

**Problem.** Each gain on the transaction path had added a special case. Most had been timed once, for two seconds, on a host that changed rates by more than they did.
Four had shown little or nothing, and a review proposed to delete them. Thresholds of load chose protocols too, so a small test and a payday ran different code.

## The switches

| Option | Verdict |
|---|---|
| Fields of `Config` | They would have to be handed to the executor and to every row's queue, and a running node could not turn them. |
| A thread's own, as for planted bugs | A shard runs on its siblings' threads and the watchdog's too. |
| Cargo features | A build for each subset, and no turns within a run |
| **One word for the process, which a thread may override** | Built (`base/src/shortcuts.rs`). To ask is two loads. The simulator overrides it. |

A switch is asked only where its shortcut is chosen. So nodes may differ, and all of them can turn under load. Three more make a shard seem busy, crowded or idle.

A seed draws each switch by its name, so a new one leaves the others' draws alone. Seeds run as shipped unless asked, which keeps the remembered ones. An even toss would seldom leave
premises, chains and forecasts on together. So a seed turns off 10, 25, 50 or 100 in a hundred.

## Method

Commit `783c67b1`, a release build, on a quiet machine of 32 cores, with 200,000 accounts (`bank-statements`: 50,000). Within one run a switch took five pairs of turns, in the order on, off, off, on.
A turn settled for 0.4 s and was measured for 1.2 s, by the nodes' count of commits. Every audit passed. A *gain* is the median of the pairs' ratios. **We did not measure the p99.**

Three switches were turned where their shortcut was never taken. They "gained" 0.6, 0.8 and 1.7%, with single pairs from −5 to +15. That is the noise.
`benchmarks/run 'CASE turns=NAME=off'` now does the same, with such a control and the p99.

## The four suspects

| Shortcut | Case, clients, shape | Commits a second, on; off | Gain % | Each pair | Nodes' µs, on; off | Frames, on; off |
|---|---|---|---|---|---|---|
| Waivers | `payday-interactive`, 288, 24x1 | 32,648; 30,958 | **5.5** | 4, 11, 16, 4, 5 | 537; 587 | 7.1; 8.5 |
| | the same, 3x8 | 42,247; 41,010 | 3.9 | 6, 3, 3, 5, 4 | 410; 430 | 2.8; 3.2 |
| | the same, 192, 12x1, 1 ms | 6,867; 6,433 | **6.0** | 7, 6, 11, 4, 5 | 653; 713 | 6.9; 8.4 |
| | `bank-statements`, 192, 24x1 | 21,014; 20,525 | 3.6 | 2, 4, 6, 1, 7 | 886; 920 | 8.5; 10.9 |
| | the same, 12x1, 1 ms | 5,546; 5,162 | **11.2** | 22, 20, 1, 3, 11 | 1,061; 1,158 | 7.6; 10.0 |
| Fresh rows | `browse`, 168, 24x1 | 13,678; 13,340 | 3.2 | 3, −2, 5, 5, 3 | 1,613; 1,659 | 22.4; 25.4 |
| | the same, 3x8 | 17,123; 15,941 | **7.4** | 11, −1, 7, 14, 4 | 1,088; 1,144 | 3.9; 4.6 |
| | the same, 192, 12x1, 1 ms | 3,361; 3,085 | **7.3** | 7, 5, 12, 10, −1 | 1,627; 1,680 | 18.0; 19.6 |
| Drawn keys | `payday-interactive`, 288, 24x1 | 34,177; 32,730 | 2.8 | 6, 1, 3, 5, 2 | 531; 541 | 7.1; 7.7 |
| | the same, 3x8 | 43,549; 42,952 | 2.0 | −2, 0, 2, 5, 3 | 402; 409 | 2.8; 3.0 |
| | the same, 192, 12x1, 1 ms | 6,669; 6,647 | 2.8 | 8, 3, 0, 4, 1 | 686; 717 | 7.0; 7.5 |
| | `browse`, 168, 24x1 | 12,971; 13,409 | −1.3 | −1, −1, 2, −3, −3 | 1,713; 1,695 | 23.2; 23.9 |
| | `orm`, 96, 12x1, 1 ms | 3,016; 2,959 | 0.9 | 5, 0, 3, 1, −2 | 1,418; 1,427 | 14.2; 14.8 |
| | `orm`, 120, 24x1 | 16,931; 16,760 | 5.1 | 6, 0, 5, 6, −5 | 1,186; 1,206 | 14.4; 15.4 |
| Late checks | `browse`, 168, 24x1 | 13,527; 13,503 | 0.5 | 5, 1, 1, −3, 0 | 1,636; 1,644 | 23.0; 23.2 |
| | the same, 3x8 | 16,645; 16,270 | 0.8 | 3, 5, −5, −4, 1 | 1,137; 1,149 | 4.1; 3.9 |
| | the same, 192, 12x1, 1 ms | 3,351; 3,237 | 1.5 | −3, 2, 1, 9, 4 | 1,624; 1,655 | 18.2; 18.6 |
| | `journal-hot`, 240, 24x1 | 24,994; 25,477 | −0.5 | −4, −1, 0, −6, 3 | 762; 758 | 15.6; 15.5 |
| | the same, 192, 12x1, 1 ms | 5,652; 5,615 | 1.8 | 2, −5, 5, −2, 8 | 838; 820 | 12.1; 12.2 |
| | `journal`, 480, 24x1 | 42,365; 42,095 | 2.2 | 5, 6, −4, −10, 2 | 442; 448 | 10.5; 10.6 |
| | `outbox`, 216, 24x1 | 37,460; 37,927 | −0.9 | −3, −7, −1, 2, 8 | 513; 510 | 9.7; 9.7 |
| All four | `browse`, 168, 24x1 | 14,078; 12,939 | 6.5 | 4, 11, 7, 6, 15 | 1,579; 1,700 | 23.2; 27.0 |

"1 ms" is added to every round trip. An `outbox` transfer is two commits.

## The others, on a bad host

The same build and method, but the host kept 4 to 21% of the time. Single pairs differ by half, and two turns with a switch off hardly committed at all, which we did not trace.
**Believe only the gains in bold.**

| Shortcut | Case, clients, shape | Commits a second, on; off | Gain % | Each pair | Frames, on; off |
|---|---|---|---|---|---|
| Chains | `journal-hot`, 240, 24x1 | 19,888; 727 | **2,637** | 2,043 to 3,151 | 15.7; 44.0 |
| Forecasts | the same | 17,130; 2,556 | **563** | 423 to 664 | 15.7; 32.0 |
| Spare draws | the same | 15,113; 24,216 | −15 | −21, 0, −8, −48, −15 | 15.8; 15.8 |
| Queue heads | `outbox`, 216, 24x1 | 5,979; 720 | 715 | 447 to 4,666 | 12.4; 440 |
| Vacancies | the same | 22,369; 14,377 | 66 | 51 to 132 | 9.9; 13.3 |
| Guesses | `browse`, 168, 24x1 | 11,844; 8,837 | **29** | 34, 29, 55, 21, 29 | 22.6; 26.6 |
| Lone reads | the same | 11,489; 10,525 | 11 | 12, 11, 3, 2, 11 | 23.4; 24.8 |
| Blind locks | `orm-references`, 120, 3x8 | 14,761; 11,603 | **30** | 101, 43, 27, 23, 30 | 6.2; 9.1 |
| Local locks | the same | 14,410; 14,463 | 0 | −5, 3, −6, 15, 0 | 6.3; 7.5 |
| Borrowing | the same | 15,015; 16,297 | −1 | −8, −7, −1, −1, 0 | 6.2; 6.2 |
| Shared log | `orm`, 120, 24x1 | 10,428; 6,577 | 40 | 15, 40, 36, 48, a stall | 15.3; 17.5 |
| Drawn keys, three times | the same | 7,060 to 8,820; 8,675 to 9,451 | −34; 18; −22 | −69 to 32 | 15.5 to 17.1; 16.3 to 16.6 |
| Handover | `payday-interactive hot=100`, 288, 24x1 | 4,024; 2,978 | 18 | 18, 49, 95, 6, −1 | 20.3; 20.7 |
| Nomination | the same | 4,684; 4,372 | 5 | 51, 5, −44, 21, 0 | 19.7; 20.3 |
| Cohorts | the same | 6,349; 5,177 | 4 | 4, 13, 29, −15, −26 | 18.9; 19.5 |
| Early timestamps | `payday`, 1,080, 24x1 | 58,380; 61,706 | −10 | −20, −14, −10, −2, 5 | 4.3; 4.3 |
| Early draws | the same | 50,718; 52,220 | −7 | −5, −9, 15, −7, −10 | 4.3; 4.2 |
| Relay | the same | 73,636; 66,233 | 0 | −5, −2, 0, 8, 12 | 4.7; 5.0 |
| Rests | the same | 73,558; 64,599 | 16 | −2, 14, 16, 17, a stall | 4.7; 6.7 |

**The audit of that `outbox` run failed:** some worker found no message. It passed while queue heads and vacancies were on. Without them a worker reads at a snapshot, all of whose
messages others may have taken by then. That is a guess, and was not traced. The other audits passed.

## Verdicts

**Waivers and fresh rows stay.** We had expected to delete both. They pass 5% only at a statement at a time, which is the bank's way, and most clearly where a trip is long.

**Late checks are deleted.** Commit `a7da7736` is the last that has them. They were being taken: on six nodes they spared 0.7 remote operations of 14 or 15. But such a check travels beside a lock, so it costs no trip.

**Drawn keys stay, by the letter of the rule.** One case of six passed 5%, and narrowly. The others, and the nodes' CPU, suggest 2%. The host spoiled our second try. Time `orm` on 24x1 again, and delete them unless it holds.

**Chains, forecasts, guesses and blind locks stay. The rest have no new verdict,** and keep the figures of their own entries. Time spare draws, early timestamps, early draws, borrowing and cohorts first.
Premises, escrow, rehearsals, hollow pages and split tails were not timed.

## What the subsets found

About 3,000 seeds ran with subsets, of all four kinds of clients, and so did 72 schedules beside PostgreSQL. **None found a fault in a shortcut, or a rule that needs one.** Three seeds failed:

- Two stopped committing across a cut between zones, like a known issue whose cause was unknown. The trial was wrong. Stores that name no zone may hold two copies of a slice in what the
  trial took for one. It now leaves such stores out of the cut, and demands the same. The known issue's other seed has three stores, and is not explained by this.
- In one, two large INSERTs that took their keys in the same order deadlocked. A replay had brought back an intent that a worker had withdrawn. That is a second way into
  the known issue of rows that stay locked when a node dies during a large write, and it is not fixed.

## The two `Transaction` types

[As before](parts-that-own-their-state.md), a part keeps its fields to itself and calls nothing above it.

| | Fields | Methods |
|---|---|---|
| The shard's | 37, then 25 | 165, then 117 |
| SQL's | 26, then 21 | 246, then 235 |

A part of the shard's transaction gets only the shard's services and the `Tickets`. Those that read return their reply. What is left on the type are the steps of locking and committing, which change its work.

SQL's lost few methods. 134 are what SQL calls, and most others wait for the engine, which no part may. Handles such as `transaction.draws()` would have lowered the count and hidden nothing, so
only a delegate and a worker's courtesy, which have state of their own, became such. What changed is below: premises, chains, waits, inheritance and increments were open fields that a dozen files set.

After each split, 85 seeds gave the same counts of everything as before, with some 12 million events.
