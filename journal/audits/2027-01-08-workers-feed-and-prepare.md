# The audit of workers, the change feed and PREPARE, 8 January 2027

It covers `0e0e9ad1` to `0881e274`, and was made by someone who wrote none of that but the last commit. Every node and store was a process of its own.

**No record shows a lost commit, or a stale or torn read, in a cluster, a standby or a restore. The change feed did lose rows.** That and three more of the five bugs below are fixed.
All five were found by comparing aimed or random statements with PostgreSQL 18, or by aimed scripts, without any fault. The campaigns met only the first.

All runs shared 32 cores with builds and tests, at a load of 50 to 360. So they say nothing about speed. The busiest had some hundreds of operations a second.

## The bugs

| | Where two mechanisms met | Now |
|---|---|---|
| 1 | **The feed lost deletions** of a spilled transaction that had just rewritten their table: it sent 50 to 84 of 99. It read the new tree's old rows as of before they were filled in. | Fixed by `13f67c30` |
| 2 | **A subscriber stopped for ever** if one transaction passed a unique value between rows and then rebuilt that index. The entries that give the order went with the old tree. | Fixed by `be4b0934` |
| 3 | **Prepared DDL held up unrelated DDL.** A thread's first DDL measures the catalog under a lock of the whole cluster, which PREPARE kept. | Fixed by `0881e274`, but for a transaction that takes over 1/256 of the catalog's room |
| 4 | A WITH statement's later part found rows that were committed while an earlier part waited, in the forms that had just learnt to lock first. | Fixed by `a81c1669` |
| 5 | The same, if each part writes one row by its key. `0f2cabe1` does that too. | [A known issue](../bugs/later-part-reads-after-a-wait.md) |

Three harmless differences from PostgreSQL stay. A database that has a prepared transaction can be renamed. A CREATE TABLE that has waited for its name gets 42P07, not 23505.
An upsert in a WITH statement that waits for a row may show in `pg_stat_activity` as waiting for its commit.

## The promises

*Kept* means that no record broke it. *Blackbox* is [the outside auditor](../../crates/testing/blackbox/README.md), and *together* its new part.
Each run of *together* that passed was then given ten lies, one for each check, and named the right promise every time. The blackbox's own doctored records were not run again.

| Promise | Checked by | Verdict |
|---|---|---|
| 1, 6. An acknowledged commit survives any nodes, a power cut everywhere, and one lost or old disk | Both; disks and power only by the blackbox | Kept |
| 2. Commits are atomic and no update is lost, also by workers | Both. *Together* keeps a model of each batch's rows | Kept |
| 3, 5. No read is stale, also through an index that is written without claims | Both | Kept, but few claims were waived (below) |
| 4. A node that is cut off or paused stops serving | Blackbox | Kept |
| "Retry" means that it never commits; only documented errors | Both | Kept |
| Isolation levels, sequences, queues, outboxes, notifications; a join or a leave aborts nothing | Blackbox | Kept |
| A prepared transaction is durable, keeps its locks and ends once, also after a restore or a promotion | Both, and 28 prepared loads, rewrites and other DDL that were finished at three sites | Kept |
| It holds up only those who need its locks | The same 28 | **Broken** (3), then kept |
| The feed has whole transactions in order, and loses nothing | Blackbox; a PostgreSQL subscriber in *together*, and after each of 330 random transactions with DDL | **Broken** (1, 2), then kept |
| A restore gives one moment; a standby shows only the first site's states | Both; two drills | Kept |
| Online DDL and parallel builds leave every index equal to its table | `tidepool check` at three sites, after each *together* | Kept |
| PostgreSQL's answer or 0A000 | Some 30 scripts of several sessions; 12,000 random pairs of a statement and a lock's holder | **Broken** (4, 5) |
| Waits are bounded; errors of disks lose nothing; an upgrade from `0f2cabe1` after a crash | Three drills | Kept |
| Bugs that were fixed stay so | The outside reviews' 236 scripts | All right on `47c852da`. The latest 41 were run again on `0881e274`, and were right |
| 150,000 transfers a second, and no wait over 0.5 s when a node dies | | Not tested |

`0f2cabe1` did not promise that a following import's target shows only whole transactions. Its manual says to keep clients away from the target until the cutover.

## Every campaign

`430e4765` had the fix of bug 3 on top. Four of each finished *together*'s faults are kills of all processes.

| Build | Run | Faults | Operations or commits | |
|---|---|---|---|---|
| A branch near `47c852da` | *Together*, a trial | 4 | 5,296 | Only one kill of all |
| `47c852da` | The bank, `small`, two threads | 6 | 21,228 | |
| `47c852da` | *Together* | 7 | 2,791 | Failure 1 |
| `47c852da` | *Together*, caches of 4 MiB | 30 | 13,089 | Failure 2 |
| `47c852da` | `scripts/try-upgrade` from `0f2cabe1` | | | Failure 3 |
| `f151a089` | The bank, `medium`, two threads, with the feed | 21 | 61,001 | |
| `f151a089` | `spellings`, with the feed | 30 | 43,918 | |
| `f151a089` | *Together*, caches of 4 MiB | 31 | 8,744 | |
| `f151a089` | *Together*, four threads, pages travel | 22 | 5,705 | |
| `f151a089` | *Together*, each restart with a clock up to 3% and 20 s off | 24 | 7,845 | Failure 4 |
| `430e4765` | The same | 24 | 12,737 | |
| `430e4765` | *Together*, 24 nodes, operations travel | 18 | 8,669 | |
| `430e4765` | *Together*, calm | 4 | 9,807 | |
| `430e4765` | Five drills | | | |
| `0881e274` | *Together*, three nodes | 22 | 15,055 | |
| `0881e274` | *Together*, caches of 4 MiB | 22 | 18,790 | |
| `0881e274` | The bank and the ledger, `small`, four threads, with the feed | 6 | 68,119 | |

## Every failure

1. **The run could not delay packets,** since this kernel has no `netem`. The fault now drops 2% of them instead.
2. **The standby never caught up, by the auditor's own mistake.** All nodes had been killed at once, after which [the archive starts a new folder](../../docs/operations.md) and a standby stops.
   It said so. Those kills now come before the standby is made, and after it has all commits. No second reader has checked that change.
3. **The new store waited for the old ones until the run was ended.** That script rolls an upgrade, and the changelog says that this one needs a full stop. The drill that follows the changelog passes.
4. **The subscriber had rows that had been deleted, in ten reports.** They were of the one table that is rewritten and then changed in one transaction, and the build had bug 1. The same flags pass with its fix, but the clients are not seeded.

One random run with a subscriber also stopped at a TRUNCATE of a partition that is published through its root. PostgreSQL does not send that either, so the case was taken out.

## Changed tests

They were read, and not run.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Blackbox, `has_lost_its_token` | Yes, it refused a documented 40001. | Yes. It excuses only that error, and only beside a committed move of the same token. |
| `take_for_withdrawn` | Yes, since delegates withdraw intents. | Yes for writes: one that it excuses must never count, and that is checked. It also excuses the early loss of an intent that is undone anyway, the leader's included. |
| `World::resume` | Yes, it sent packets over a slow link twice. | Yes. No limit has changed, and each packet still waits until it is due. |
| The prepared probe's `lock_timeout` | Yes, it could wait behind DDL that waited for the prepared transaction. | Yes, but while DDL is queued the probe passes without reaching the row. |
| `take_turn` prepares nothing under a session's lock | Yes, PostgreSQL would break that rule too. | Yes. Such turns are checked as before PREPARE existed. |
| The simulator's voters change; `sit_on_lock`; Raft's `voters.rs`; `turnstile.rs`; the caches in `waivers.rs` | No. | Stricter. |
| `generated_transactions` forces workers at three of seven sizes of memory | No. | The same checks, but those three sizes no longer run without workers. |
| The known issue of wide rows has fewer and wider rows | It depended on timing. | Yes, with the same limit. |
| From [the third list](changed-tests-3.md): `check/waits.rs` | | Now only scans are excused. **Still laxer** for a scan that never needs the slow node. |
| From there too: `unspecified.txt` | | **Still laxer.** Seven of the nine lines excuse any answer, even an error. Two are about `pg_stats` in the test of row security. A script shows that it hides such a table's rows, as in PostgreSQL. The nine statements themselves were not read. |

## Reading

`Errand::close` does not wait for prepared transactions, and its callers in the catalog need not. The collector also needs the tree's entry, which such a transaction keeps locked, and no one enters a sequence's lock for resets.
A standby pledges nothing. No bug was found in waivers, pledges, delegates' claims, the filters of keys, a standby's overlapping turns, the import's lanes or the allocator's cache.

## Not tested

- **Waivers, much.** A prepared transaction that writes an index recalls its waiver, so the calm *together* waived no claim at all. Its index was then made quieter, and one of the last two runs was seen to waive some.
- The import, beyond reading it and the outside reviews' scripts. Debezium, and the way back.
- The changes to admission, the stores, Raft and the planning of parallel reads were not read. They only ran in the campaigns.
- Any rate near the peak, overload, separate machines, delayed packets, slow disks, healing, and more than three stores.
- Five of the ten drills. The applications, the simulator and PostgreSQL's own tests, which are not this auditor's.
