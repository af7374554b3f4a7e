# The audit of 8 January 2027

Made with [the outside auditor](../../crates/testing/blackbox/README.md) by someone who wrote neither it nor the database. Every node and store was a process of its own.
**No acknowledged commit was lost, and no read was stale or torn.** One drill found a bug in the status, which is fixed.

Most runs are of a release build of `032605be`. The fix, `56e772bc`, changes when a store calls itself full, and only the runs marked *fixed* were made on a build with it.
All shared 16 cores with each other, on a machine that was also running CI: during a fault, some process waited for a core 12 to 73% of the time.
So **the rates are far below the peak, and the waits say little about speed.**

## The promises

These are the design's six, its invariants, and [the guarantees' others](../../docs/guarantees.md#the-other-promises). *Kept* means that no record broke it.
Two lies were put into the bank's record, an amount off by one and a 40001 for a stored transfer. The checker named `Atomic` and `RetryIsSafe`.

| Promise | Checker or drill | Verdict |
|---|---|---|
| 1, 6. An acknowledged commit survives any nodes, a power cut everywhere, and one lost or old disk | `Durable` | Kept |
| 2. Commits are atomic, no update is lost, and constraints hold | `Atomic`, `Constraints` | Kept |
| 3, 5. No read is stale, in a recovery either, and none sees what is not durable | `Fresh`, `NoDirtyRead` | Kept |
| 4. A node that is cut off or paused stops serving | `Lease` | Kept |
| "Retry" means that it never commits; only documented errors; reads go on with full disks | `RetryIsSafe`, `KnownErrors` | Kept |
| A snapshot is one moment; SERIALIZABLE; sequences are in order | `Consistent`, `Serializable`, `Ordered` | Kept |
| Queues, outboxes and notifications | `Queue`, `Outbox`, `Notified` | Kept |
| A join or a leave aborts nothing; it resumes by itself | `Graceful`, `Live` | Kept, but see failure 2 |
| A restore gives its moment | `Backup`; `archive-out-of-reach`, `backlog-overflows` | Kept |
| A standby shows only true states, and `promote` is exact | `Standby`; `standby-loses-power` | Kept |
| Errors of disks lose nothing | `failing-disks`, `passing-read-errors` | Kept |
| Waits are bounded | `waits-are-bounded` | Kept, with its allowance for [a known issue](../bugs/timeout-does-not-end-a-commit.md) |
| Certificates and roles | `certificates`, `roles-across-nodes` | Kept |
| Stores, an archive and a standby of `0f2cabe1` go on after a crash under load | `upgrade-from-a-crash` | Kept |
| What the status and the metrics say | `status-and-alerts` | **Broken** on `032605be`. Kept with the fix |
| 150,000 transfers a second, and no wait over 0.5 s when a node dies | | Not tested. A killed node cost payday 0.25 s at 51,000 a second |

## Every run

The rate is that of recorded operations answered in the second before each fault. Names in code are campaigns of `scripts/audit`, with their own flags and seeds.

| Run | Faults | Operations | Rate: least, median, most |
|---|---|---|---|
| `medium`, with two threads a node | 21 | 111,385 | 98; 458; 1,757 |
| `threads` | 51 | 191,901 | 61; 507; 1,983 |
| `sequencer` | 45 | 464,557 | 51; 308; 846 |
| `write-offs` | 24 | 488,742 | 61; 184; 429 |
| `added-stores` | 12 | 49,850 | 69; 1,471; 2,452 |
| `restored` | 24 | 115,370 | 255; 1,534; 2,353 |
| `spellings` | 45 | 381,362 | 103; 1,323; 1,904 |
| `disks` | 27 | 316,546 | 167; 1,582; 2,345 |
| `fast` | 33 | 521,596 | 281; 3,152; 9,469 |
| `journal` | 51 | 728,357 | 85; 329; 581 |
| `kills-adaptive` | 40 | 120,418 | 176; 1,167; 2,379 |
| `24-adaptive` | 6 | 31,206 | 513; 1,043; 1,211 |
| The peak's faults but the last, on 6 nodes of two threads, with 360 clients of payday | 11 | 153,139, and 890,405 of payday | payday: 3,032; 4,931; 27,312 |
| Fixed: the same cluster, with a kill and a cut | 4 | 65,788, and 1,830,879 of payday | payday: 35,723 to 51,477 |
| Fixed: the bank on 3 nodes, with full disks and a power cut | 7 | 72,610 | 521; 609; 835 |
| Fixed: the ledger, with full disks | 9 | 211,670 | 66; 729; 2,211 |

The count of faults includes calm spells. All ten drills ran on `032605be`, and `status-and-alerts` and `backlog-overflows` again with the fix.

A script also used a counter as a mutex, to aim at [the handover](../handing-over-at-commit.md), beside small commits that were read back at once from any node. It ran on 4 nodes, of one thread
and of three, through 59 kills, leaves and pauses. Of 298,195 acknowledged commits none was lost or read stale, and no two holders saw the same value. The nodes counted 19,342 handovers and 40,773 forwarded commits.
The script was not kept.

**In the first run with payday, the rate fell from 27,000 to about 5,000 a second, and a transfer waited up to 16 s.** Three more runs had started on its cores at about that time.
Nearly alone, the same cluster held 36,000 to 51,000. So starvation is the likely cause, but that is not proved: the second run was shorter, and had fewer faults.

## Every failure

1. **`status-and-alerts`, a real bug.** The disks had no free space, but the stores' reserves were whole. Nodes now refuse a commit that won't fit, so no write came to find the disks full.
   The client got 53100 while the status did not say read-only, and the stores said that they had space. With the fix, the unchanged drill passes.
   In the failed run, the first large INSERT after the disks filled also waited 10 s, and cost its node one incarnation. [That is known](../bugs/commit-larger-than-the-space-left.md) for commits that the nodes can't refuse in time.
2. **The second run with payday broke `Live` once, by the auditor's own hand.** A time limit on the command sent SIGTERM to every process, as all their logs show, while the last copy of the books was being read.
   The four earlier copies were right. It was not run again.
3. **`fast` and `journal` first failed to start,** because their ports overlapped another run's. They had recorded nothing, and were started on other ports.

## Reading

[The changed tests](changed-tests-2.md) have their own page. The handover, thin commits in the sequencer's log, a store's short catch-up, witnesses, the channels between nodes and shared copies were
read once, in part, for assumptions that they break. Nothing was found. The code of guesses, plans and DDL locks was not read.

## Not tested

- `full` and `peak`: the bank on 24 nodes, any rate near the peak, nodes of more than three threads, and separate machines.
- The campaigns `adaptive`, `pages`, `operations`, `retiring`, `kills-pages`, `24-pages`, `24-operations` and `24-relayed`. So no placement but the default.
- Two bad disks, and so a witness's refusal. Only `added-stores` had six stores.
- Drifting clocks, delayed or randomly lost packets, torn writes, S3, encrypted stores, imports, and clients with short timeouts in the bank.
- Anything but full disks, one power cut, a kill and a cut on the build with the fix.
- PostgreSQL's answers, the applications, the simulator and the benchmarks, which are not this auditor's.
