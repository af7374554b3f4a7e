# Trying to break the fixes of 0.6

By someone who wrote none of them. Each diff was read for its assumption, and then tried on real processes, beside PostgreSQL 18 and `d6ca74a0`.
The machine was crowded, so nothing here is a time.

| Fix | What was tried | Verdict |
|---|---|---|
| [No retry after a commit](../bugs/request-says-retry-after-its-commit.md) | Over 100 requests, as strings and pipelines: increments, COPY, spills, DDL, slots, procedures. Full disks. Three runs of 16,000 to 52,000 recorded payments in 14 spellings, while nodes drained, were told twice, and were paused | Held: no payment that was told to retry had committed. **Fixed:** a pool's DISCARD ALL, or a LISTEN, turned a later 40001 into 08007. REINDEX CONCURRENTLY counts as no commit, and is safe to repeat |
| [An orderly stop](../bugs/orderly-stop-leaves-commits-unarchived.md) | Idle, spilled and prepared work, a commit during the drain, a killed peer, a killed backup, a place that is away, an upgrade, a stop just after a restart | **Broken and fixed, twice.** Just after a full restart, `down` and `restore` both ended with 0, and the commit was gone. The first remedy, a wait of 1 s, stayed silent if the backup was held up. Now `down` warns then |
| [`--accept-loss`](../bugs/promotion-only-warns-of-later-commits.md) | A restore beside an unfinished folder, after three kinds of restart. A promotion across an upgrade needs no consent | Held |
| [A clone's mark](../bugs/clone-takes-the-place-unnoticed.md) | Single and following backups, an idle clone, no common folder, the clone's next backup, `--folder`, the manual's way out | **Broken and fixed:** a new standby of a marked place served the clone's rows, and could be promoted |
| [`failover`](../bugs/failover-of-a-slot-is-ignored.md) | The function, by name and by position | Held. The replication command was only read |
| [Disks put back in a restore](../bugs/restore-misses-disks-put-back-among-pages.md) | Seven restores, with all disks put back by up to 0.2 s | Held: each failed with the cause. It is not known whether any hit the narrow case |
| [SKIP LOCKED and NOWAIT](../bugs/skip-locked-missed-a-change.md), [FOR KEY SHARE](../bugs/key-share-cursor-omitted-a-row.md) | 6,300 random schedules on all three servers. Changed rows among 200 busy ones. Spilled and prepared holders | Held: about 220 now agree with PostgreSQL, and none has ceased to. As before, a row whose key has moved may give 40001, and FOR KEY SHARE does not wait. Above READ COMMITTED, passing busy rows takes a second trip each |
| [A taker that has ended](../bugs/taker-passed-an-ended-takers-row.md) | The old reproduction, and 66 tries or more each by an index and with COMMIT PREPARED. Queues whose workers end in eight ways | Held. The old rate was 2 in 33 |
| [Revoked certificates](../bugs/revoked-certificate-logs-in.md) | Orders, reloads, damaged files, intermediates, long serial numbers, a renewed key | **Broken and fixed:** a revoked certificate logged in beside a list that was dated ahead, and after `cat` of a file without its last line break. A long serial number kept a node from starting |
| [Strings in the audit trail](../bugs/audit-logged-unnamed-passwords.md) | Over 50 statements, parameters, upgrades and restores | Held. An upgraded cluster hides strings too if it has no old role or setting, or once it has dropped the last |
| `--cluster` | Lists with another cluster's stores, dead ones and aliases, for `status`, `check`, `backup` and `init` | Held. Not checked for a node or a store |
| [An import's generated values](../bugs/import-recomputes-values-beside-an-index.md) | Operators, defaults, enums, nested calls, VACUUM FULL, ATTACH, a wider type | **Broken and fixed:** after a change of type without a rewrite, 10.00 became 20.00. Not checked: a source that went through `pg_upgrade`, which writes all catalogs anew |
| [`go-back`](../bugs/accept-loss-undoes-a-migration.md) | Four earlier reproductions | They held. `--suspended` was only read |
| [Operator classes](../bugs/unique-index-ignored-its-operator-class.md) | 63 pairs of type and class with 26 statements each, new and upgraded | Held, but for what the changelog names. For an index that a foreign key uses, `check` advises REINDEX, whose 0A000 then gives the right step |
| [Indexes in doubt](../bugs/unverified-index-took-duplicates.md) | Nine everyday indexes of 0.5 | Held: all take keys. Older releases were not checked |
| [Overloads in dumps](../bugs/printed-definition-meant-something-else.md), [the catalogs](../bugs/catalogs-left-out-what-was-declared.md) | Dumps of new and upgraded schemas, in three zones and styles, into both servers | Held |
| [Cascades](../bugs/cascade-or-increment-passed-what-had-changed.md) | 72 triggers under four statements | Held |
| [The clock](../bugs/clock-went-back-after-a-full-restart.md) | A crash, an orderly stop, two restarts, and one with the stores | Held. 0.5 fails all four |
| [Late evidence](../bugs/successor-forgets-its-sources.md), [journald](../bugs/journald-drops-audit-records.md) | | Not checked. Nor were frozen machines, which someone else tried |

The earlier reviews' reproductions were run too. On access, backups, copies and locks, 89 of 94 were right, and none showed its bug. Five gave no verdict: three lacked PgBouncer or an older build, and two timed out.
One of those two passed three times by itself; the other, of four million transactions, was not run again. On names, moves, stores and retries all 41 were right.
After the last fixes to backups, so were 43 that include the three new faults of `d6ca74a0`.

**Seen and left.** A backup that is stopped after `down` ends with 1. It has stored everything, and 0.5 ends the same way.

## Tests that were changed, up to `1ef07496`

| Test | As strict? |
|---|---|
| `archives`, `differential`, `upgrades`, `interleavings`, the fixtures of `last_release`, the models' and stores' helpers | Yes. Only a wait, an order, a format's number or a helper differs |
| `audit_trail`, `passwords` | Yes. They turn strings on, and new tests have the default |
| `feed::slots`, `way_back` | Yes. They expect the new refusals too |
| Two of `last_release` that expect 55000 for 23505 | Yes: no duplicate gets in. They give up that a sound index in doubt takes keys, which the changelog says |
| `seeds`, and the simulator's checks of SQL under broken clocks | Stricter |
| The simulator's frozen clock | It freezes one machine at a time under SQL, as promised. So the safety of writes with two frozen is now tried only without SQL |
| Its cut between zones | Yes, for what is promised. It no longer cuts added stores that have no zone |
| Its rule `replay`, which is new and was rewritten | Neither is stricter. Its deadline is tighter, but its deaths are now further apart |
| The black box, whose leaving nodes don't serve on | Yes, for the handover. A new campaign has the default of 5 s |
| `certificates`, `after_commits`, `import_differences`, `reruns`, `frozen_machines`, `busy_tails` | Stricter |
| The restore on older disks in `other_clusters`, which is new | It now stops between two files, and asserts the same. It passes whenever the restore fails |
| The tests of late checks | Gone with the mechanism |
| Recordings | Only those of messages were renewed |
| Known issues' scripts | Those that were deleted are of fixed bugs, whose files name their tests. `invalid_statement_is_run` now shows a case that is still open |
