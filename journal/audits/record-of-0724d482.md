# The promises, checked against a record of clients' requests

**Commit `0724d482`,** as a release build. The checker's author was a model that wrote none of the product. The ids are those of [the list of promises](promises.md).
C5, K9, K12, O10, A2 and F6 are judged by what replaced them, as the changelog describes it.

**No record shows a lost commit, a refused one that committed, or a stale or torn read of rows.** Two new bugs showed: a cut-off node refuses right passwords,
and one death can stall the others for over 2 s. The first is gone in `1b634375`, where one more campaign (69,352 transactions, 38 faults) passed too.

## Method

- **Campaigns.** Each node and store is a process in its own network namespace. Clients record all that they send and hear while faults overlap. The record is checked, with the final tables,
  the feed, restores and promoted standbys. 24 campaigns recorded **2,346,103 transactions under 946 faults of 58 kinds**; a 25th hung and left no record (see the end).
  The faults: kills, pauses, cuts, loss, drains, power cuts, wiped, old, failing and full disks, lost zones, wrong secrets, a name started twice, and clocks.
  Lease clocks ran 3.5% fast and slow, through a shim, since faketime can't reach them. Times of day were up to a day off by faketime, and were stepped. The checkers caught all 69 planted lies.
- **Drills.** 14 scripts try one fault or request at a time. Another sends 39 kinds of request to a node that was cut off or paused.
- **Replays.** 203 of the 214 reproductions of the review of `69d893fa` ran: 193 are right. Two fail as their journal entries say, since they follow the old manual, and one is a known issue.
  7 gave no verdict, for lack of time, of an older binary, or of the state that they set up. Of the known issues' tests, 33 ran to a verdict, and each still shows its bug.

All ran on 7 cores of a machine with a load of 80 to 300, so times are upper bounds. *Kept* means that nothing which was tried broke it. *Known* is in the README's known issues.

| Promise | Verdict | Evidence |
|---|---|---|
| B1, S1, S2 | kept | Every acknowledged commit outlived kills of everything, power cuts and 14 bad disks |
| B2, B6, T5 | kept | Books balance in every snapshot, through all nodes, under all three placements |
| B3, B4, B5 | **broken** | New: a cut-off node gives 28P01, 28000 or 3D000 by its old catalog. Known: stale reads after a pause that stops the clocks. No row was stale otherwise, also with drift |
| B7, P1 to P5 | not checked | No measure of speed on so busy a machine |
| B8 | kept | Pauses of 10 s overwrote nothing; one death's replay took under 3 s |
| T1, T2 | kept | Nothing refused was stored, read or taken from a slot; unknown outcomes were whole, and sessions' own state agreed with them |
| T3 | **broken** | Known: a waiter's snapshot moves, or it runs as if it came later. 195,109 list transactions had no forbidden cycle, real time included |
| T4 | kept | No cycle under SERIALIZABLE; no reader failed to serialize |
| T6 to T8 | kept | Workloads of increments, mutexes and bounds |
| T9 | kept | Old snapshots stayed true through faults and 1,500 versions; the hour was not waited for |
| T10 to T13 | kept | Order of draws and times; 190,926 requests on outcomes; the outbox. T11 only with equal clocks |
| T14 | kept | Keys workload; replays |
| T15 | **broken** | Known: NOWAIT waits for a paused holder's node |
| T16, T17, T18 | kept | Procedures, listeners, leaders and exported snapshots under faults; a drill |
| F1, F2, F4 | kept | Others waited 0.02 s for a kill and 0.29 s for a pause; 120 ms evicted no one |
| F3 | **broken** | New: 2.0 to 2.7 s after a large UPDATE. Repeated deaths on overloaded cores closed the cluster for 21 s, and failed a spared node. Known: a waiter's 40001 |
| F5 | **broken** | Known: LOCK TABLE waits for a dead node, and the replay for a lost page. Where campaigns timed them, running nodes answered plain requests within 2.1 s |
| F6, F7 | kept | Timeouts of 0.3 s ended within 1.7 s, commits' too; 57P03 at once without a lease |
| F8, F9 | kept | No handler survived 57P03 in 37,550 tries; 57P01 after 0.8 s, the next holder after 1.0 s |
| F10, F11, F12 | kept | Demoted at 6% loss, and back; out for 5.8 s after a second eviction. The stuck shard was not tried |
| F13 | **broken** | Known: a paused store and then a death. Two stores and a node served otherwise |
| S3, S4, S5 | kept | Wiped and old disks caught up; the waits were named; two empty disks stopped it |
| S6 | **broken** | Known: a cold start waits for a store that was healed away. Other start orders worked |
| S7 to S10 | kept | Healing, three lost zones, and stores added, replaced and removed under load |
| S11 | **broken** | Known: a rolled-back PREPARE leaves the disks full. 13 full disks gave 53100, and it resumed |
| S12 | kept | 82 damaged places were found and repaired; failing disks |
| S13 | not checked | |
| Q1 | **broken** | Known: a few wrong answers and other errors. All 21 replays are right |
| Q2, Q4 | not checked | Only psql and a bare client were used |
| Q3 | **broken** | Known: a unique index ignores its operator class. Keys, foreign keys and EXCLUDE held under faults |
| Q5 to Q9, Q11 | kept | One or two statements each. Q5 only as far as ICU is accepted |
| Q10 | not checked | No XX000 came |
| D1 | **broken** | Known: needless waits and errors. DDL was atomic and seen on all nodes under faults |
| D2 to D7 | kept | One drill each; all 15 replays |
| D8, L5 | not checked | |
| L1 to L4 | kept | Large writes, loads and builds under deaths; all 22 replays |
| L6, L7 | not checked | But for two replays of spills |
| X1 to X6 | kept | 39,921 two-phase requests; 62 prepared ones ended in copies; drills. The limit of 10,000 was not tried |
| C1, C2, C5, C6 | kept | 308,052 commits rebuilt the tables; 3,044,412 events matched their statements one by one |
| C3, C7 | kept | A slot past its limit, or on full disks, gave 55000; no slot in a restore |
| C4 | not checked | But for replays with a subscriber |
| K1, K2, K4, K5, K8 | kept | 14 restores judged by the workloads' checkers; one interrupted five times; a lost file read again; the backup's clock a day off |
| K3 | **broken** | Known: a moment in a full stop is refused. Each accepted moment was right |
| K6 | kept | One folder over 80 restarts in turn; new ones only when all nodes restarted within seconds |
| K7 | **broken** | Known: a clone at the same addresses. Another cluster was refused |
| K9 to K12 | kept | Followers outlived 70 s of silence and new folders; 3,456 standby reads; 4 exact promotions. `--max-delay` was not timed |
| M1, M4 | **broken** | Known: an import ends at VACUUM FULL, or at a materialized view |
| M2, M3, M5 | kept | Replays only; no faults |
| M6, M7 | **broken** | Known: the way back stops at a TRUNCATE; `system_user` stops pg_dump |
| U1, U4 | not checked | This release needs a full stop |
| U2, U3 | kept | A crashed cluster of `69d893fa` opened whole, with a prepared transaction; its old node was turned away |
| A1, A2, A4 to A7 | kept | Drills; 22 wrong secrets let nothing in. Certificates and encryption at rest were not tried |
| A3 | **broken** | The cut-off node's refusals. Known: a restored trigger escapes `confine_code`. No login or grant outlived its revocation |
| A8 | **broken** | Known: a password in the audit trail, and a setting in the statistics |
| A9 | kept | Of 113,115 audited statements, each that was answered or stored had its line, through kills |
| N1, N3, N4, N5, N7 | kept | Drills: N1 with a limit of 20, N4 with short keepalives, N5 for three limits |
| N2, N6 | not checked | Both have known issues |
| O1 to O10 | kept | Drills and replays. A stalled log gave 58030 after 10 s, and others went on |

## Campaigns that failed

| Campaign | What showed | Verdict |
|---|---|---|
| All workloads at once | An INSERT of 4,000 serial rows was not done after 67 s, on starved cores. The checker then hung | Not traced; like the known issue of starved machines. Passed with another seed on less busy cores |
| Survivors | Each join or death restarted a slow replay, for 21 s | F3, above. The same seed passed on less busy cores, with 3.7 s at most |
| Logins under all faults | One 28P01 for a right password | The new bug of B3 to B5 |
| Full disks with a slot | 55000 | The checker's mistake: C3 allows it |
| The added workloads' first run | 42601 and 42883 | The workloads' own bad SQL |
