# The bank's audit, after the last fixes

Made by someone who wrote neither the database nor its fixes, with [the recorder and checker](../../crates/testing/blackbox/README.md) of
[the audit before](bank-final.md), and now also at the peak and with drills for operators. Every node and store was a process of its own, with a backup and a standby throughout.
**On the last build, all 16 promises were kept, and all ten drills passed, one with an allowance for a known issue.** No acknowledged commit was lost, and no read was stale or torn.
On the way it found three bugs, one of which lost data. That and another are fixed. The last build's run at the peak reached less load than the one before it.

The last build is a release build of the code of `5d8ee447`. The one commit after it, `fc6769a4`, gives the simulator a clock, and was not audited.

## The promises

[The guarantees](../../docs/guarantees.md#the-other-promises) list what the design, the README and the documents promise, and the test of each. *Kept* means that no record
broke it, not that it holds: [the known issues](../../README.md#known-issues) name cases that these workloads don't meet. The checker catches all 73 doctored records.

| Checker or drill | Promise | Verdict |
|---|---|---|
| `Durable` | An acknowledged commit survives any nodes, a power cut everywhere, and any one disk. | Kept. |
| `Atomic` | Commits are atomic, no update is lost, and savepoints are PostgreSQL's. | Kept. |
| `RetryIsSafe` | 40001, 40P01, 57P03, 53100 and a timeout mean that it never commits. | Kept. |
| `Fresh`, `NoDirtyRead` | A read sees every acknowledged commit, and nothing before it is durable. | Kept. |
| `Consistent` | A snapshot is one moment; an index matches its table; `tidepool check` finds nothing. | Kept. Known issues have exceptions. |
| `Serializable` | SERIALIZABLE validates its reads. | Kept. A known issue has an exception. |
| `Ordered` | A later `nextval` gives a later value. | Kept. A known issue has an exception. |
| `Queue`, `Outbox`, `Notified` | Each job, event and notification comes once. | Kept. |
| `Lease` | A node that is cut off stops serving. | Kept. |
| `KnownErrors` | Only the documented errors; with full disks, reads go on. | Kept, where the audit before found it broken. Known issues have exceptions. |
| `Live` | It serves while two stores and a node are up, resumes by itself, and nothing hangs or crashes. | Kept. Known issues have exceptions. |
| `Backup`; `archive-out-of-reach`, `backlog-overflows` | A restore gives its moment, also of an encrypted archive whose disk hung, filled up or lost power. | Kept. |
| `Standby`; `standby-loses-power` | It shows only the first site's states, also after power cuts, and `promote` tells the truth. | Kept. |
| `failing-disks`, `passing-read-errors` | Errors of reads, writes and syncs lose nothing. | Kept, since finding 1 was fixed. |
| `waits-are-bounded` | Waits have bounds, and a timeout ends them. | **Broken** by finding 3. The rest is kept, since finding 2 was fixed. |
| `status-and-alerts`, `certificates`, `roles-across-nodes` | What the status and the metrics say; who may log in and do what. | Kept. |
| `upgrade-from-a-crash` | The files of `01ec486` and of `26ad91b` go on, though they lost power under load. | Kept. |
| the design's target | No wait over 3 s when a node dies at the peak. | Kept for one node: 1.5 s. With four killed in turn it was up to 4.0 s. |
| the design's target | 150,000 transfers a second at a p99 of 20 ms. | **Not reached** here, as in [the benchmarks](../figures-of-the-first-release.md). |
| none | SQL gets PostgreSQL's answer or 0A000. | **Broken** by several known issues. This audit found no new one. |

## Findings

1. **Loss.** [Read errors that passed destroyed intact pages](../../journal/bugs/passing-read-errors-destroyed-pages.md), if they struck all copies at once. The status did not say so. Fixed.
2. **Promise.** [No timeout ended a wait for the definitions](../../journal/bugs/reading-definitions-ignored-timeouts.md). The checker missed it; it was seen in the record of run 5. Fixed.
3. **Promise.** No timeout ends a commit's wait for its own log, which fails only after 10 s. PostgreSQL does not end that wait either, and the
   system is unchanged. It is [a known issue](../../journal/bugs/timeout-does-not-end-a-commit.md).
4. **A document said too little.** After an upgrade with a full stop, a standby must be built anew.

## The peak

Earlier surges stayed near 13,000 transfers a second. [The reasons](../../crates/testing/blackbox/README.md) were found by reading, and not measured one by one: the ledger's
styles on shared hot rows, pgbench's logins, encrypted links through a router, and a backup at full pace. A run at the peak has 24 nodes, 1,440 clients of payday with
`CACHE 1000`, a million accounts, and some of every kind of recording client, all on one machine of 32 cores.

| | Run 8, `1d22b1db` | Run 13, the last build |
|---|---|---|
| Transfers acknowledged; left unknown | 15,498,022; 2,355 | 9,194,576; 2,540 |
| Transfers a second as each fault struck | 72,000 to 132,000 | 35,000 to 85,000 |
| The best second | 155,121 | 93,471 |
| The p99 just before a fault | 52 to 88 ms | 74 to 134 ms |
| Longest wait: a node killed; cut off; a third of them leave | 1.5; 1.9; 0.2 s | 1.5; 1.8; 0.3 s |
| ... a zone loses power; the leader's zone is cut from another | 1.9; 3.9 s | 2.8; 3.7 s |
| ... everything loses power for 4 s | 8.4 s | 9.0 s |

**So the last build met its faults well below its peak.** Other work ran on the machine during both runs. Two short benchmarks of each build, in turn, gave the nodes
99 and 121 µs for a transfer before and 105 and 114 after, so the build is probably not the cause. Only ten small commits, to SQL, tests and documents, lie between the two.
Payday's transfers are compared one by one only by `tidepool workload`, with its fingerprints. The audit's own checks of them use counts and sums, in every copy of the books.

## Every run

No run of this table broke a promise by its checker. Runs 1 to 7 shared the machine with compilers, at a load of 40 to 120.

| | Build | Shape | Faults | Operations | Transfers of payday or surges |
|---|---|---|---|---|---|
| 1, 2 | `26ad91b` | payday on 4 nodes, and on 24 | 4 each | 123,003 in the second | 638,606; 3,003,568 |
| 3 | `110a959`, debug | 6 nodes, seed 11 | 21 | 164,085 | 11,558 |
| 4 | `110a959`, debug | 4, with timeouts, seed 12 | 21 | 213,516 | 8,627 |
| 5 | `32983e45`, debug | 4, with timeouts, seed 13 | 21 | 236,402 | 10,943 |
| 6 | `c69e8abf`, debug | 5 of two threads and 8 MiB, with timeouts and spills, seed 14 | 21 | 250,477 | 14,857 |
| 7 | `c69e8abf`, debug | 6, with the scenario `day` | 12 | 257,088 | 602,182 |
| 8 | `1d22b1db` | the peak | 12 | 234,459 | 15,498,022 |
| 9 | `1d22b1db` | 24, seed 1 | 21 | 805,547 | 326,809 |
| 10 | `1d22b1db` | 4 of two threads and 4 MiB, always relayed, seed 2 | 21 | 227,633 | 10,824 |
| 11 | `1d22b1db` | 6 of 8 MiB, pages travel, with timeouts, seed 3 | 21 | 250,826 | 27,052 |
| 12 | `1d22b1db` | 5 of three threads, operations travel, a surge in every fault, seed 4 | 21 | 356,182 | 160,730 |
| 13 | last | the peak, seed 2 | 12 | 192,695 | 9,194,576 |
| 14 | last | 24, seed 7 | 21 | 672,855 | 324,813 |
| 15 | last | 4 of two threads and 8 MiB, with timeouts, seed 5 | 21 | 156,002 | 8,031 |

In run 5 a node died while the disks were full, and another's commit could get no space. Reads stood still for 9 s, until that node gave up its place.
In run 14 the longest recorded transfer took 11.6 s. Why was not looked into.

All drills passed on `1d22b1db` and on the last build. **Three failed when they were first run, on `26ad91b`, and each was then changed:**

| Drill | Why it failed | The change |
|---|---|---|
| `failing-disks` | Finding 1. | That case became a drill of its own, `passing-read-errors`, with the same fault. |
| `waits-are-bounded` | Finding 3. | While no disk syncs, a statement that commits may take the documented 10 s, whatever its timeout. Without one it had been allowed 30. |
| `status-and-alerts` | The drill could not read a metric that has labels. | It now can. |

Twelve campaigns of [the older audit](../../scripts/audit) that the audit before left out kept every promise: `fast`, `retiring`, `kills-pages`, `journal`, `sequencer`, `restored`,
`24-pages` and `24-relayed` on `26ad91b`, and `adaptive`, `pages`, `threads` and `24-operations` on a debug build of `c69e8abf`.

## Reading the fixes

Of some 70 commits since `26ad91b`, those to the stores, backups, spills, snapshots, timeouts and notifications were read. Most of those to imports, privileges,
DDL and PL/pgSQL were not. These were tried for the assumptions that they break, and found nothing:

- About 140 lines of SQL beside PostgreSQL 15: functions that return sets, time literals, loops of procedures that commit, advisory locks, and the heads of queues.
- Forty random schedules of three clients, two of which spill shared locks, beside PostgreSQL.
- 843 commits with DDL, LISTEN and the like, under timeouts and on slow disks. None that timed out had committed.

## Not tested

- The peak on separate machines, for more than three minutes, with ordered ids, with full disks, or with a standby that catches up afterwards.
- Torn or reordered writes inside a disk, two bad disks, and clocks that drift. I/O errors were injected at the system call.
- Transactions of more than some tens of megabytes, S3, and encrypted stores.
- The limits on memory, the console, the import, and `add-stores`, all of which have cluster tests; and the alerts' expressions, which have none.
- The older audit on the last build, and its campaigns `operations` and `kills-adaptive` at all.
