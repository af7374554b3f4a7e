# The record against the promises (69d893fa)

65 campaigns on real processes, 829,250 recorded transactions, 2,254 injected faults (most of them short packet drops). Each had 3 crowded cores and 15 to 70 s of load.
*Kept* means only that these records showed no breach. It does not clear a known bug: those scripts were not rerun.

## Verdicts

| Verdict | Promises | Note |
|---|---|---|
| **Broken, new** | T10 | `sequence_goes_back_after_a_cancelled_draw` |
| **Broken, new** | T11, T7, Q1 | `next_holder_notifies_first`; T11 also `clock_goes_back_under_a_lock` |
| **Broken, new** | F5, T3 (deadlocks), T12, T13 (they hang or stand still; no wrong outcome) | `transaction_waits_for_its_own_discarded_id` |
| **Broken, new** | T4 (a reader never fails) | `serializable_reader_with_an_id_fails` |
| **Broken, known** | K1, K6, K10 (keeps following); F8 | Failures 2 and 3 below |
| Kept | B1 to B6, B8 (no old image), T1, T2, T5, T6, T9, T16, T17 | All kinds of node and store faults, with random cancels and hang-ups |
| Kept | T3 (answers), T4 (writers), T8 (sums and bounds), T12 and T13 (truth of answers), Q3 | Also by serial replay on PostgreSQL 18 |
| Kept | F2, F3 and F4 (locks, snapshots, no aborts; not the 2 s), F9, F13 | |
| Kept | S1 to S3, S6 to S11, as to loss and resuming | Power cuts, old and empty disks, zones, full disks, `accept-loss`, replaced stores. Not their times |
| Kept | D1 (atomic), D6, L1, L3, X1 to X4, C1, C2, K2, K3, K10 (only real states), K11, O5 | X3 without XA drivers |
| Not checked | B7, P1 to P5, F1, F6, F7, F10 to F12 | Rates and times mean little on these cores |
| Not checked | T14, T15, T18, S4, S5, S12, S13, Q2, Q4 to Q11, D2 to D5, D7, D8, L2, L4 to L7, X5, X6, C3 to C7, K4, K5, K7 to K9, K12, M, U, A, N, O1 to O4, O6 to O10 | No check aimed at them |
| Not checked | B4 under a drifting *lease* clock | It is read past libc, so faketime can't bend it. Wall clocks (offsets to a day, 3% drift) and times since boot (1 s to 3 years, new at each start) were varied |

## Every failure

1. `clocks1`: 611 times out of lock order. New: `clock_goes_back_under_a_lock`.
2. `copies`: the archive broke while nodes restarted one after another (the last old one left 0.7 s after the next joined). Three new readings never completed, so the restore lacked
   about 6,100 later commits, and the standby stopped. Both named their moment truly. It fits the known `rolling_restart_breaks_the_archive`; not traced further. `copies2`, with one node spared, passed.
3. `full`: a panic, "attempt to divide by zero" (delegating/mod.rs:199). Known: `large_write_divides_by_zero_workers`.
4. `r607`, `r703`, `r706`, `r709`, `r712`: 8 old snapshots saw an empty table. Each overlapped a committed program with a TRUNCATE of that table, where PostgreSQL does the same. The checker's fault.
5. `clocks1`: two nodes died of SIGHUP. Probably the harness's process group was orphaned when its shell ended. It did not repeat.
6. `r305`: 0A000 for CONCURRENTLY on a partitioned table. Three more runs had no verdict: 0A000 for `ON DELETE SET NULL (column)`. The workload's fault.
7. Standstills of 5 to 22 s in `clocks1`, `power`, `full`, `operator` and `stores`. Each was during a fault of two or more stores.
8. `lockfuzz.py`, with no harm found: a duplicate of a unique value gets 23505 at once while its row is being updated, where PostgreSQL waits first; an open insert does not hold up another's
   check of a deferred UNIQUE; LOCK TABLE IN EXCLUSIVE MODE passes a foreign key's check (known).

## Campaigns

The tester was that of the review of `69d893fa`, with more workloads and faults. [The promises](promises.md) are numbered as in that review.

49 campaigns (`r*`) ran `replay`: random programs behind a hot row's lock, as functions, batches and single steps, with savepoints, spills, PREPARE, DDL, cursors and timeouts.
512,631 answers and the final tables were compared with a serial run on PostgreSQL. The others:

| Name | Flags | Transactions | Faults | Result |
|---|---|---|---|---|
| clocks1 | `-seed 11 -boots -walls -nodes 3 -rounds 2 -storm 35s -workloads chain,escrow,stamp,mutex,draw,outbox,queue,news,serials,twophase,fate,leader,exported,frozen,waits -feed` | 112640 | 37 | FAIL |
| h1 | `-seed 1 -nodes 3 -spare -storm 35s -faults quit,quit-in-recovery,term,pause-edge,in-recovery,kill,bounce -workloads hoard:2 -cache 16` | 9242 | 30 | PASS |
| h2 | `-seed 2 -nodes 3 -spare -storm 35s -faults quit,quit-in-recovery,term,pause-edge,in-recovery,kill,bounce -workloads hoard:3 -cache 2 -width 3000` | 12835 | 25 | PASS |
| g1 | `-seed 21 -nodes 4 -storm 40s -gap 700ms -faults glitch -cancels 25 -workloads chain,escrow,stamp,mutex,keys,skew,draw,outbox,queue,news,serials -store-flags --tolerated-silence-ms=1500` | 52036 | 154 | PASS |
| h3 | `-seed 3 -nodes 3 -spare -storm 35s -faults quit,quit-in-recovery,term,pause-edge,in-recovery,kill,bounce -workloads hoard -cache 64 -width 400000` | 2926 | 33 | PASS |
| g2 | `-seed 22 -nodes 4 -storm 40s -gap 700ms -faults glitch -cancels 25 -workloads twophase,fate,quiet,unique,definitions,parts,leader,exported,orm,pairs -store-flags --tolerated-silence-ms=1500` | 96419 | 148 | PASS |
| g3 | `-seed 23 -nodes 4 -storm 40s -gap 700ms -faults glitch -cancels 25 -workloads spill,schema,build,bulk,large,frozen -feed -store-flags --tolerated-silence-ms=1500` | 20964 | 171 | PASS |
| power | `-seed 31 -boots -walls -nodes 3 -disks 700 -feed -storm 45s -faults power-one,power-stores,power-all,power-all-and-disk,disk-fails,disk-stalls,kill -workloads twophase,fate,chain,stamp,draw,spill` | 7044 | 16 | PASS |
| copies | `-seed 32 -boots -nodes 3 -feed -backup -standby -storm 40s -faults kill,quit,pause-edge,term,helper,store-kill,glitch -cancels 5 -workloads chain,escrow,stamp,keys,spill,twophase,fate,queue,unique` | 17994 | 36 | FAIL |
| zones | `-seed 33 -boots -walls -stores 6 -zones -nodes 3 -storm 60s -workloads twophase,fate,waits,stamp,chain,leader,news` | 68007 | 39 | PASS |
| full | `-seed 41 -boots -nodes 3 -disks 600 -storm 40s -cancels 5 -faults disk-full,kill,quit -workloads twophase,fate,chain,outbox,news,spill,schema,draw` | 80981 | 23 | FAIL |
| many | `-seed 43 -boots -nodes 8 -cache 4 -lanes 3 -storm 45s -cancels 10 -faults quit,quit-in-recovery,term,drain,stutter,thread,reset,stores-stall,pause-edge,pause-several,in-recovery,kill,slow-log,demote,cut,glitch -workloads chain:2,escrow,twophase,quiet,serials,definitions,draw,mutex,leader,news,outbox,fate` | 43924 | 45 | PASS |
| operator | `-seed 42 -boots -nodes 2 -stores 6 -lanes 1 -storm 45s -faults accept-loss,unmounted,replace-store -workloads stamp,fate,draw` | 48999 | 5 | PASS |
| stores | `-seed 44 -boots -walls -wild -nodes 2 -stores 6 -cache 2 -lanes 3 -storm 40s -faults first-disk,store-away,store-kill,store-cut,store-pause,store-written-off,quit -workloads stamp,unique` | 10110 | 30 | PASS |
| h4 | `-seed 4 -nodes 3 -spare -storm 25s -faults quit,term,kill -workloads hoard -cache 64 -width 1500000` | 1886 | 25 | PASS |
| copies2 | `-seed 45 -boots -spare -store-flags --tolerated-silence-ms=1000 -nodes 3 -feed -backup -standby -storm 30s -faults kill,quit,term,helper,store-kill -workloads chain,escrow,keys,spill,twophase,fate,mutex` | 16281 | 22 | PASS |

Beside those:
- About 280 random transactions had their locks probed against PostgreSQL's: open, after an eviction, prepared, and after all nodes restarted. None was lost on the way.
- 21,000 pairs of holder and waiter, for the order of serials, ids, times, `uuidv7` and notifications. All were in order, so this missed the race of `next_holder_notifies_first`.
- 3,682 random series of query strings with COMMIT, CHAIN, savepoints and procedures agreed with PostgreSQL.
