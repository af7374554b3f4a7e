# The bank's audit of `01ec486`, before the fixes

Made by someone who wrote none of the database, with [a new recorder and checker](../../crates/testing/blackbox/README.md). Every node and store was a process on a host of
its own, with a backup and a standby throughout. **Every run failed: 8 of its 16 promises were broken.** It showed bugs that were known
already, which proves that it can see them, and found three more. No fault lost a commit that a recording client was told of, and no read was stale.

## The promises

From the design's six, the README, and `docs/`. *Kept* means that no record broke it, not that it holds: [the known issues](../../README.md#known-issues)
of that commit break most of those too, in ways that these workloads did not meet.

| Checker | Promise | Where | Verdict, and the bugs that showed |
|---|---|---|---|
| `Durable` | An acknowledged commit survives any nodes, a power cut everywhere, and any one disk. | design 1, 6 | Kept, but see run 7. |
| `Atomic` | Commits are atomic, no update is lost, and savepoints are PostgreSQL's. | design 2; connections | **Broken**: `rolled_back_write_commits`, `copy_into_partitioned_table_loses_defaults`, and finding 1. |
| `RetryIsSafe` | 40001, 40P01, 57P03 and 53100 mean that it never commits. | guarantees | **Broken**: `committed_but_told_to_retry`. |
| `Fresh` | A later transaction sees a commit, on any node, also during a recovery. | design 3, 5 | Kept. |
| `NoDirtyRead` | Nothing is readable before it is durable. | design | Kept. |
| `Consistent` | A snapshot is one moment; an index matches its table; `tidepool check` finds nothing. | design; operations | **Broken**: `keyed_read_is_torn`, `stable_function_own_snapshot`, `new_partition_is_missed`, and indexes after `rolled_back_write_commits`. |
| `Serializable` | SERIALIZABLE validates its reads. | guarantees | Kept. |
| `Ordered` | A later `nextval` gives a later value. | guarantees | Kept. |
| `Queue` | SKIP LOCKED gives a job to one worker. | compatibility | Kept. |
| `Outbox` | An outbox can rely on `pg_current_snapshot()`. | compatibility | Kept. |
| `Notified` | A listener hears each commit once and in order, or is disconnected. | compatibility | **Broken**: `notifications_out_of_order`. |
| `Lease` | A node that is cut off stops serving. | design 4 | Kept. |
| `KnownErrors` | Only the documented errors; with full disks, reads go on. | guarantees | **Broken**: finding 3. |
| `Live` | It serves while two stores and a node are up, resumes by itself, and nothing hangs or crashes. | operations; guarantees | **Broken**: `cut_between_two_zones_stops_all`, `full_disks_recovery`. |
| `Backup` | A restore gives the latest state, or that of `--at`; the archive outlives a node and a short restart. | operations | **Broken**: `archive_cannot_apply_a_set_then_an_add`. |
| `Standby` | It shows only states that the first site had, and `promote` tells the truth. | operations | **Broken**: `standby_ddl_on_a_partition_passes_readers`, the same archive, and finding 2. |

Symptoms were matched to known bugs by reading, not by fixing each and running again.

These promises are left to other tests: PostgreSQL's answer or 0A000 for any SQL; privileges, TLS, encryption and the log; `tidepool import` and dumps; upgrades and
added stores; the limits on sizes and memory; timeouts and cancelling; when a second writer waits; that a join or a leave aborts nothing
(the older audit's `Graceful`); what `status`, the console and the alerts say; and every figure of speed.

## Findings

1. **Loss.** A large transaction loses a write that it made *before* two nested EXCEPTION blocks that are rolled back: a row that got +5 and then -4 ends at -4. No fault is
   needed. It is a sibling of `rolled_back_write_commits`, and is gone at `713de95` ([journal](../../journal/bugs/write-before-a-savepoint-is-lost.md)).
2. **Wrong.** [A reader at a standby misses a partition that has just been added](../../journal/bugs/standby-reader-misses-a-new-partition.md).
3. **Promise.** [On full disks, `pg_current_snapshot()` fails](../../journal/bugs/current-snapshot-fails-on-full-disks.md).

## Every run

The audit grew between runs, so the early ones lack some workloads. All but run 8 were of a release build of `01ec486`. The machine was shared with
compilers and other tests, with a load of up to 96 on 32 cores. The last column has what was not the database's fault.

| | Nodes | Faults | Operations | Transfers in surges | Broken by the database | The audit's own mistakes, since mended |
|---|---|---|---|---|---|---|
| 1 | 3 | 6 | 62,851 | 4,395 | RetryIsSafe, Consistent, Notified, Standby | Two paused stores got the shell's SIGHUP. |
| 2 | 24 | 21 | 755,015 | 112,845 | the same, and Live | It built standbys from, and aimed a restore at, an archive that was not complete yet. |
| 3 | 4 | 21 | 211,671 | 9,062 | the same, and Atomic | A failed `check` after the power cut was counted under Durable; also in run 9. |
| 4 | 24 | 21 | 887,175 | 188,627 | the same as 3 | The disks did not stay full, so no commit was refused. |
| 5 | 3, of two threads and 4 MiB | 21 | 241,763 | 8,212 | the same as 3 | It let a read's 53100 pass. |
| 6 | 3 | 6 | 43,206 | 609 | Atomic, RetryIsSafe, Consistent, Notified, Standby | |
| 7 | 24 | 4 | 213,859 | 21,253 | Atomic, Consistent, Notified, KnownErrors, Live, Backup, Standby | See below. |
| 8 | 3, a debug build of `21621e9` | 10 | 56,267 | 766 | as 6, but no longer in large transactions | |
| 9 | 24 | 6 | 148,433 | 207,374 | Atomic, Consistent, Notified, KnownErrors, Standby | |
| 10 | 3 | 2 | 19,308 | 1,265 | Atomic, Consistent, Notified | |

Runs 3 to 5 and 8 to 10 left out clients whose known bugs hide others, which the checker reports as `Live`. In runs 3, 6 and 9 the copies also inherited the first site's damaged rows and indexes.

**In run 7, the books had 68 fewer transfers than pgbench had counted.** Those of the recording clients were all there. pgbench took its seed from the
clock, and a repeated request is rightly posted only once. When 24 were started together, two had the same seed in 7 tries of 50. That is the likely cause, but the record
can't prove it. Each run of pgbench now has a random seed, and is checked on its own. In run 9, none of 548 fell short.

**The checker can fail.** CI doctors a record in 61 ways, at least one for each promise, and each must be caught (`scripts/audit-bank doctor`). Without a lie, that record, which
is PostgreSQL's, keeps every promise.

When one node was killed or cut off, another read every account and committed within 1.3 to 1.9 s.

## Not tested

- **The peak.** The best surge made 100,807 transfers in about ten seconds, on a busy machine, far below the ledger's own benchmarks. Of pgbench's transfers, only counts and books are checked.
- The bounds on waits, except that some node serves within 30 s and nothing takes 90.
- Torn or reordered writes inside a disk, I/O errors, flipped bits, disks that were rolled back, two bad disks, and clocks that drift. The older audit has some of these, and was not run.
- Transactions of more than some tens of megabytes, more than three stores, and archives that are encrypted, in S3 or out of reach.
- A standby's loss of power, and taking writes after a promotion.
- The fixes, which did not exist yet. Each must still be read for the assumption that it breaks.
