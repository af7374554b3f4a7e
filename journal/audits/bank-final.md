# The bank's audit, after the fixes

Made by someone who wrote neither the database nor its fixes, with [the recorder and checker](../../crates/testing/blackbox/README.md) of
[the early audit](bank-early.md). Every node and store was a process on a host of its own, with a backup and a standby throughout.
**15 of its 16 promises were kept, where `01ec486` kept 8. One is broken: on full disks, LISTEN fails.** No acknowledged commit was lost, and no
read was stale or torn. Comparing with PostgreSQL found two more small bugs. All three are [known issues](../../README.md#known-issues).

The last release build that was audited is `396ef68`. The three fixes after it (`2fcc255`, `c720951` and `b3e85ec`) were only in run 8, of a debug
build of `250d4e8`. Later builds have [their own report](bank-last.md).

## The promises

The list is the early audit's, checked again against the design, the README and the documents. *Kept* means that no record broke it, not that
it holds: the known issues name cases that these workloads don't meet.

| Checker | Promise | `01ec486` | Now |
|---|---|---|---|
| `Durable` | An acknowledged commit survives any nodes, a power cut everywhere, and any one disk. | kept | Kept. No run of pgbench fell short, as one had in the early audit. |
| `Atomic` | Commits are atomic, no update is lost, and savepoints are PostgreSQL's. | broken | Kept. |
| `RetryIsSafe` | 40001, 40P01, 57P03 and 53100 mean that it never commits. | broken | Kept. |
| `Fresh` | A later transaction sees a commit, on any node, also during a recovery. | kept | Kept. |
| `NoDirtyRead` | Nothing is readable before it is durable. | kept | Kept. |
| `Consistent` | A snapshot is one moment; an index matches its table; `tidepool check` finds nothing. | broken | Kept. |
| `Serializable` | SERIALIZABLE validates its reads. | kept | Kept. |
| `Ordered` | A later `nextval` gives a later value. | kept | Kept. A known issue has an exception. |
| `Queue` | SKIP LOCKED gives a job to one worker. | kept | Kept. |
| `Outbox` | An outbox can rely on `pg_current_snapshot()`. | kept | Kept. |
| `Notified` | A listener hears each commit once and in order, or is disconnected. | broken | Kept. |
| `Lease` | A node that is cut off stops serving. | kept | Kept. |
| `KnownErrors` | Only the documented errors; with full disks, reads go on. | broken | **Broken**: finding 1, and nothing else. |
| `Live` | It serves while two stores and a node are up, resumes by itself, and nothing hangs or crashes. | broken | Kept. |
| `Backup` | A restore gives the latest state, or that of `--at`; the archive outlives a node and a short restart. | broken | Kept. |
| `Standby` | It shows only states that the first site had, and `promote` tells the truth. | broken | Kept. |
| the older audit's `Graceful` | A join or a leave aborts nothing. | not run | Kept, on `2e5b61d`. |
| none | SQL gets PostgreSQL's answer or 0A000, and READ COMMITTED is PostgreSQL's. | not run | **Broken**: findings 2 and 3, and other known issues. |

## Findings

1. **Promise.** [On full disks, a node's first LISTEN on a channel gets 53100](../../journal/bugs/listen-fails-on-full-disks.md). Nothing is lost or missed.
   The checker was left as it is, so a run with many nodes goes on failing until this is fixed.
2. **Wrong.** [An INSERT's subquery sees what was committed while the INSERT waited](../../journal/bugs/upsert-reads-after-its-wait.md).
3. **Wrong.** [EXECUTE's statement sees what its arguments wrote](../../journal/bugs/execute-sees-writes-of-its-arguments.md).

## Every run

The machine was shared with compilers and other tests, with a load of 40 to 205 on 32 cores. Runs 1 and 2 were of a debug build of about `2a64047`.

| | Commit | Nodes and options | Faults | Operations | Transfers in surges | Broken |
|---|---|---|---|---|---|---|
| 1 | debug | 3 | 6 | 47,803 | 908 | **Standby**, by the audit's own mistake |
| 2 | debug | 4, seed 5 | 21 | 271,758 | 18,722 | |
| 3 | `2e5b61d` | 24, seed 1 | 21 | 249,027 | 27,394 | **KnownErrors**: finding 1, 9 times |
| 4 | `2e5b61d` | 4 of two threads and 4 MiB, always relayed, seed 2 | 21 | 119,874 | 2,711 | |
| 5 | `2e5b61d` | 6 of 8 MiB, pages travel, seed 3 | 21 | 246,327 | 54,351 | |
| 6 | `2e5b61d` | 5 of three threads, operations travel, a surge in every fault, seed 4 | 21 | 288,486 | 85,241 | **KnownErrors**: finding 1, 5 times |
| 7 | `396ef68` | 24, seed 1 | 21 | 373,373 | 94,727 | **KnownErrors**: finding 1, 11 times |
| 8 | `250d4e8`, debug | 24, seed 6 | 21 | 264,942 | 24,563 | **KnownErrors**: finding 1, 10 times |

**The audit was changed once, after run 1.** `promote --from` now refuses an archive with a later backup that the standby can't follow, as
[the documents](../../docs/standby.md) say, and the audit took that for a failure. It now accepts that one refusal, only if the archive has started a new folder, and
then promotes without `--from` and checks the books as before. [Someone else checked the change](changed-tests.md). The checker still catches all 61 doctored records.

Five campaigns of [the older audit](../../scripts/audit) ran on `2e5b61d` with their usual options, and each kept every promise: `disks` (27 faults, with flipped bits
and disks rolled back), `write-offs` (24), `added-stores` (12), `spellings` (45) and `24-adaptive` (6).

When one node was killed or cut off, another read every account and committed within 1.3 to 2.2 s. With the leading store's zone cut from another, that took up to 3.5 s.
**Single requests waited much longer.** In run 7, 242 of 49,000 recorded transfers took over 8 s, and one 24 s. All were of styles that lock a few hot rows, so they probably
queued there; that was not proved. On `01ec486` the longest took 27 to 43 s.

## Reading the fixes

Of the fixes, those of backups and standbys, of the import's roles, dump and cutover, of DDL under stored SQL, of a statement's snapshot and of its queue of
triggers were read. The rest of SQL was probed from the journal's list of bugs, and not read. Storage, recovery and locking had another reader. These were tried, mostly on the debug build:

| | Outcome |
|---|---|
| About 700 lines of SQL beside PostgreSQL 15: renames under views and functions, triggers, cursors, deferred checks, privileges, policies, recursion, extreme values | Finding 3. The other differences were refusals, stricter checks, another error code, or PostgreSQL's own stale plans and limits. A trigger that recurses for ever takes 6 s to get its 54001, as before. |
| 29 schedules of two clients, beside PostgreSQL | Finding 2. Four others differed harmlessly, or as documented. |
| A dump of most of those databases, restored into PostgreSQL and into tidepool | The same rows and views, but for two whose restore fails alike in both, by a policy or a function's search path. |
| A backup and a standby through rewrites, spilled transactions, templates and mixed increments; 11 restores to a moment; writes after a promotion | The same dumps and sums, no sequence value given twice, and `check` found nothing. |
| Changes of roles and policies at a standby, and attempts to write there | All took effect, and no write did. LISTEN, NOTIFY, ANALYZE and VACUUM are accepted there. |
| Two imports with `--follow` under random writes to long values, keys and partitions, each killed five times | Equal to the source. |

## Not tested

- **The peak.** The best surge made 40,397 transfers in about ten seconds, on a busy machine, far below the ledger's own benchmarks.
- The bounds on waits, except that some node serves within 30 s and nothing takes 90.
- Torn or reordered writes inside a disk, I/O errors, two bad disks, clocks that drift, and separate machines.
- Transactions of more than some tens of megabytes, and archives that are encrypted, in S3 or out of reach.
- A standby's loss of power, the upgrade from the last release, TLS, encryption, the limits on memory, and what `status`, the console and the alerts say.
- The older audit's other campaigns.
