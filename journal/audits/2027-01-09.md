# The audit of the release, 9 January 2027

It covers `290e4141` to `df04dd81`, and was made by someone who wrote none of the product. Every node and store was a process of its own.

**No record shows a commit that the cluster lost, or a stale or torn read. Four campaigns failed:** on a starved machine requests waited for over 90 s, and the backup gave up, so that
its archive and a standby stopped. Both are [known issues](../../README.md#known-issues). Later passes of the same campaigns don't clear them. **Payday also stayed slow after a pause of four nodes** (6).

All runs shared 32 cores with builds and tests, at a load of 30 to 130 or more. **None was near the peak:** see the two runs of 24 nodes below.

## The promises

*Kept* means that no record broke it. [The guarantees](../../docs/guarantees.md) have each one's wording, and [the auditor's README](../../crates/testing/blackbox/README.md) the campaigns.

| Promise | Checked by | Verdict |
|---|---|---|
| 1, 6. An acknowledged commit survives any nodes, a power cut everywhere, and one lost or old disk | The bank; `disks`, `healing`, `handovers` | Kept |
| 2. Commits are atomic and no update is lost, also as edits of a locked row or as declared increments | All campaigns; the aimed clients | Kept |
| 3, 5. No read is stale, also through an index that is written without claims | The same | Kept |
| 4. A node that is cut off or paused stops serving | The bank; `sequencer`, `healing` | Kept |
| "Retry" means that it never commits; isolation, sequences, queues, outboxes, notifications | The bank, in every style of the ledger | Kept |
| Prepared transactions, the feed, workers and online DDL, all at once | *Together*, once with clocks 3% off | Kept |
| Full disks, damage, healing, a zone's loss | `disks`, `healing`, `medium`; drills | Kept |
| It serves again, and waits are bounded | All campaigns; a drill | **Broken** when starved (1) |
| A restore gives one moment, and a standby only the first site's states | The bank; *together*; drills | Kept, but the archive and the standby **stopped** when starved (2) |
| Certificates, roles, the status and the alerts' metrics | Drills | Kept |
| An import is exact | 18 kills or pauses of the importer, nodes or everything, 17 of them just after lanes were seen prepared; once more on `cdaaf210` | Kept |
| Earlier builds' files open whole | The drill, from `0f2cabe1` and `290e4141`. Six encrypted stores of `0f2cabe1`, killed under load and again as they spread, and their archive | Kept |
| What `0f2cabe1`'s manual says still works | Its 209 commands and flags, its metrics, views and settings, and its steps to deploy, grow, back up and restore | Kept. `status --json` has lost `unlisted_stores`, which that manual does not name |
| The eight applications | On `290e4141` and `df04dd81` | Their recorded counts. Rails has 24 failures, and Django 6 |
| PostgreSQL's answer or 0A000 | Its regression and isolation tests; aimed scripts | **Slightly worse** (3, 4). 55 isolation specs agree |
| 150,000 transfers a second, and no wait over 0.5 s when a node dies | | Not tested |

The *aimed clients* wrote six kinds of index that were read only every few seconds, and waived 59,000 to 162,000 claims a run. They also mixed declared increments with savepoints, spills,
PREPARE and DDL, and in the last two runs edits of locked rows with late checks of foreign keys. Other scripts tried 198 deletions of several parents, and upserts by a unique index beside moves of their rows.

Each *together* was given ten lies about its own record, and named the right promise every time. The auditor's 39 tests of doctored records pass too.

## Every campaign

| Build | Run | Faults | Operations | |
|---|---|---|---|---|
| `290e4141` | The aimed clients, calm and with faults; the import; the upgrade's drill | | | Failure 4 |
| `c006549e` | `small`, four threads | 6 | 75,326 | |
| `c006549e` | `spellings`, with a backup and the feed | 14 | 27,333 | |
| `c006549e` | *Together*; the aimed clients; two drills; the outside reviews' 236 scripts | | | |
| `cdaaf210` | `medium`, two threads | 4 | 7,553 | Failures 1, 2 |
| `cdaaf210` | `healing` | 4 | 10,151 | Failure 1 |
| `cdaaf210` | `disks` | 9 | 12,754 | Failure 1 |
| `cdaaf210` | `small`, eight threads | 5 | 47,142 | Failure 2 |
| `cdaaf210` | `sequencer`; `handovers`; `spellings` | 14; 6; 10 | 115,853; 30,767; 29,764 | |
| `cdaaf210` | *Together*, twice; the aimed clients on five stores; all ten drills | | | |
| `cdaaf210` | The 236 scripts | | | Failure 5 |
| `cdaaf210` | Fresh seeds from 7431000: 300 plain, 200 `--chains`, 150 `--sql`, 50 `--spills` | | | |
| `cdaaf210` | `medium`; `healing`; `disks`, once more with less beside them | 21; 4; 9 | 213,506; 82,406; 43,129 | |
| `df04dd81` | `small`, eight threads | 6 | 42,817 | |
| `df04dd81` | `peak`, 24 nodes and 1,440 clients | 9 | 206,810, and 831,756 transfers | See 6 |
| `df04dd81` | `peak`, on 24 cores, with other faults | 7 | 151,966, and 4,584,951 transfers | See 6 |
| `df04dd81` | The 236 scripts: 180, and then the other 56 | | | |

## Every failure

1. **24 requests had no answer within 90 s,** in three campaigns that ran side by side. Some process waited for a core 61 to 84% of the time, threads were held up for seconds, and nodes kept losing their leases.
   Most of those that were read take contended locks, and one was a NOTIFY. None was traced. With less beside them, the same campaigns did 3 to 28 times as much, and had no such wait.
2. **`backup --follow` exited,** twice with "no store answers" and once after some 70 s in which the nodes kept losing their leases. It gives up after 60 s, as `0f2cabe1`'s does, and counts on being started again.
   After the last exit nothing started it. So the standby and the restore lacked all later commits, which made 7,398 reports. The restore named the moment at which its archive ends.
3. **`scripts/replay-regression` fails.** Five UPDATEs of an empty partitioned table succeed, where PostgreSQL refuses them for a partition's replica identity. With rows in the table, three were refused, and the script did not reach the other two's check.
   Two PREPAREs that carry nothing temporary succeed too, and are now excused. 96 statements fail only here and 113 with another SQLSTATE, where 92 and 112 did. Fewer are refused: 10.9%, not 11.6%.
   `scripts/replay-isolation` failed once, since its list excused a spec that is refused.
4. **A needless 40001.** A partition declares its increments deferred, and its parent does not. A transaction adds to a row through the partition, and then asks for it through the parent while another commits.
   `df04dd81` no longer does that. Which change mended it was not traced, and no test in CI keeps it so.
5. **Two of the 236 scripts.** `two_clusters_in_one_archive` kills a backup 3 s after a commit, and the restore lacked that commit. The second cluster was refused as it should be, so this seems to be the archive's lag.
   `index_forgets_a_chained_entry` reached no verdict, then or in one of two runs on `df04dd81`. It pauses a node for 0.6 s and expects no eviction, but that now comes after 0.3 s. It is right with `--tolerated-silence-ms 1200`.
6. **Payday did not recover its rate in `peak`,** which no check demands. Its best second had 41,000 transfers. From the fifth fault on it had 600 to 2,300, with waits of up to 46 s.
   That fault was the pause of four nodes, but the applications' tests started at about that time too. So a second run put a calm after that pause. It had 81,000 a second before, 8,300 and 6,900 at the calm's start and end,
   and 28,000 to 45,000 after a power cut everywhere. Its best second had 104,000. So the pause seems to be the cause. It was not traced, and is a known issue.

By the auditor's own mistakes, one script killed a backup before its first reading was complete, and one gave the import too old a `pg_dump`.
One run of the 236 scripts was given ports that the kernel also hands out: 56 reached no verdict, 51 of them for a port in use. All 56 were right on lower ports.
`scripts/try-upgrade` used to hang because it rolled an upgrade that needs a full stop. The product was right, and its logs name both formats. The script now gives up, and has `--full-stop`.

## Changed tests

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `many_stores_talk_to_few_others` | Not established. | It watched one second, and now watches 20. It **still leaves out the start,** which the old one counted. |
| The logins' thresholds | They follow the product's constants. | For the new constants, yes. The product now delays logins more. |
| The turnstile's expected error | Yes, it let a statement outlive its timeout. | Stricter. |
| *Together*'s kills of everything | Yes, the manual says that a standby stops there. | Yes for the rest. The bank's campaigns cut all power under a backup. |
| A count in `plans.sql`, 4 to 5 | Not established. | It is still exact, and allows one request more. |
| `generated_transactions` | No. | Now yes: every seed runs with workers and without. |
| `check/waits.rs` | Yes. | A scan is now excused 150 ms for each of its own trips to a slow node, or for running on one. |
| Seven of the regression tests' excuses | | Each now allows only its own kind of difference. |
| The prepared probe | Yes. | It now outwaits DDL that has a timeout. Behind other DDL the old one hung. |
| `lacks_space`, for `--seed 3040079 --stack full --chains` | Yes. One store was full and another had been cut off for 1.1 s, for which the manual promises 53100. | It counts a store as away only after 0.9 s of silence. |
| The reruns' `Clock` | Its statement no longer causes a rerun. | Yes, a CHECK takes the time instead. |
| pgledger's count | Yes, its workers count a transfer that they abandon. | Nearly: it could miss one lost transfer for each worker. |

## Not tested

- Rates near the peak, separate machines, and slow disks. Overload only as a busy machine gives it. Slow nodes were made, but no run checked that they were demoted.
- Delayed packets, since this kernel has no `netem`. Only the simulator delays them.
- What landed after `df04dd81`: refusals by name, the names of slots' arguments, and a sequence's stock going back to what `cdaaf210` had. Fresh seeds and the drills did not run after `cdaaf210`.
- The planted bugs and the older fixtures, which CI runs. The code of healing and of admission was read only where it changed, and the new tests of HAVING not at all.
