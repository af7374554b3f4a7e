# Verdicts on the records of `69d893fa`

Its known items (K), warnings (W) and leads, and the 20 places where its documents disagreed with the brief or each other.

## Disagreements

| Item | Verdict | Evidence |
|---|---|---|
| 1. Two increments of a row overlap | as K38 | Under [Locks](#locks). `deferred` must be asked for |
| 2. Reads assume that clocks run | open | `stalls/paused_machine_serves_stale_reads.py`; [what was tried](../clocks-that-stop.md) |
| 3. A standby is behind; an import's target shows parts of transactions | no bug | A standby is another cluster, and shows only states that the first site had. The import is K18 |
| 4. Two bad disks | open, as K3 | Under [Stores](#stores) |
| 5. A frozen node's clients believe that they hold advisory locks | as W5 | Under [Stalls](#stalls) |
| 6. No SQLSTATE is named for a wait's end; a backup gives up | fixed | The manual names 57P03 and 08007. Followers no longer exit: cluster `gaps` |
| 7. A hot row that is locked before other reads takes 1,000 a second | open, plain slowness | Among the README's limits |
| 8. The p99 at the peak; rates that don't return | K19 fixed, K20 open | [The convoy](../bugs/ddl-keeps-a-convoy-alive.md). The p99 is among the figures |
| 9. "A second or two at most" beside bounds of 10 and 30 s | the manual is mended; K20 and K21 | It now gives the usual wait and the bounds. The waits of 90 s are known issues |
| 10. A timeout does not end a commit's wait | fixed | [K35](../bugs/timeout-does-not-end-a-commit.md) |
| 11. Other errors than PostgreSQL's, and invalid statements that run | open | The two scripts in `statements/` |
| 12. Whom a restarted store waits for | the README is mended | Store `write_off` |
| 13. 40001 also covers a recovery | the README is mended | `EngineError::sqlstate` |
| 14. A standby's rate | the manual is mended; K33 open | One figure, in docs/benchmarks.md |
| 15. A slot loses nothing, yet all slots may go | no bug | K5: that is its stated limit of space, and its consumer gets 55000 |
| 16. An increment through a partitioned parent | the manual is mended | It is an increment: `declared-increments-of-partitions.txt` |
| 17. REPLICA IDENTITY; the order of sequences | the manual is mended; W4 fixed | [K14](../bugs/insert-draws-for-rows-ahead.md) |
| 18. PREPARE after locking a temporary table | fixed | `two-phase/locked-temporary-table.txt` |
| 19. A read-only SERIALIZABLE transaction "never fails" | the manual is mended | It never fails for a conflict. A dropped version or a rewritten table still gives it 40001, and no wrong row |
| 20. Audit records keep literals | the manual is mended | As pgaudit's do. Passwords are under [Access](#access) |

## Large

| Item | Verdict | Evidence |
|---|---|---|
| K24, locks of wide rows pass the memory limit | fixed in part | `wide_rows::a_list_of_wide_rows_is_locked_within_the_nodes_memory` and `wide_rows_that_follow_narrow_ones…`. `a_short_list_of_the_widest_rows…` has the old script's 40 rows of 12 MB, and all three check the node's peak. With 12 MB rows the peak fell from 895 to 270 MiB. Open: an UPDATE of rows of over 10 MB (`hangs/update_of_the_widest_rows_fails.py`) |
| K41, the case of 2 MB rows has no test | fixed in part | The first of those tests, which restarts the node after the load (209 of 300 MiB). The old script locked right after the load, with the node at 245 MiB. That is open: `hangs/wide_rows_are_locked_right_after_their_load.py` got 53200 in the second try of a release build |
| A SERIALIZABLE purge of wide rows | open | `hangs/serializable_purge_of_wide_rows_fails.py`. No fix was tried. Read: locked leaves could be made hollow, but the commit's deletions would fill them all at once |
| K25, a queue of spilling transactions | open | `a_longer_queue_of_spilling_transactions_drains_in_time`. No new fix was tried |
| K55, slow FOR SHARE and upsert | not shown | On three saturated cores FOR SHARE of 1.3 million rows took 14.4 s, and of 150,000 2.4 s. An upsert of 14,542 scattered rows by the primary key took 0.4 s. Not tried: an upsert with more unique keys or children, and the request of 12 s |
| K56, rolled-back intents stay; memory at the peak | not settled | After six kills of a spilling writer's node the table had no row, and `tidepool check` passed. The cluster still had 588 pages 15 s after a scan; we did not find out whose. Memory over a long time was not tried |
| The cross: a COPY gets 40001 if DDL waits for it | fixed | `ddl_that_waits_for_a_copy_does_not_fail_it` |
| The cross: a partition's deferrable key is an arbiter | fixed | the differential script `partitions.sql` |
| Row 4's 22012 comes before row 2's 23505 | fixed | `the_first_row_at_fault_gives_the_error` |
| DECLARE CURSOR runs a writing WITH | fixed | `a_cursor_may_not_write` |
| `RETURNING old.tableoid` brings in no SELECT policy | fixed | `newer/features.sql`. Not tried through a view |
| A STABLE function locks rows in a subquery | not shown | It gets 0A000 |
| DO NOTHING at REPEATABLE READ does not wait | not shown | It waits, and gives 40001 |
| A worker's handler, with DDL queued behind the leader | not shown | The sum over 40,000 rows was right, after 4.3 s |
| Spilled composites swell | not shown | A sort of 120,000 composites with an enum of 2,000 labels, at a `work_mem` of 64 kB, added 12 MiB |
| The table lock in place of key shares | fixed earlier | `a_batch_locks_just_its_parents_however_many_they_are` |
| Another node between a Modify and its Lock | not shown | The cross's 32 writes on 28 tables |
| A worker that binds a changed partition again | not shown | The cross's seven DDL statements on a partition. A new BEFORE trigger is not among them |
| An exclusion constraint with no `=` is slow | no bug | The manual says so. 1,000, 2,000 and 4,000 rows took 1.8, 7.5 and 34 s |
| A dead worker's later rows stay locked | open | `locks/dead_workers_rows_stay_locked.py`: a needless 40P01, in 5 runs of 5 with a kill or a pause. The rows were right. No fix was built: only the worker knows its keys, so owners would need a new operation that withdraws by range |
| Demoted workers and leaders | not shown | Large UPDATEs and parallel sums in an open transaction, while a worker's node or the leader's was starved until it was demoted. Every sum was right, and `tidepool check` passed |
| A standby's workers | not shown | 720 parallel sums of 200,000 rows beside transfers saw 21 states, and all balanced. Six kinds of large write got 25006 |
| Workers of two releases; fields that serde skips | not tried | This release runs beside no earlier one |
| A standby accepts NOTIFY, LISTEN, LOCK and `pg_logical_emit_message` | fixed | `read_only::a_standby_refuses_what_could_not_work_beside_the_first_sites_commits` |
| The audit of an inheritance child | not tried | |
| `align_columns` and another table's policy | not shown | After ATTACH had renumbered the columns, the policy and a function's body read the right one. It could not be dropped or retyped, and its neighbour could |
| `Logs::merge` | not shown | Rows were written before and after making, moving and dropping slots, in blocks, query strings and prepared transactions. A second slot and a restore had all 21. The feed's state is written only by its own transactions |
| `run_into` hides a deadlock | not shown | Two functions of UPDATE ... RETURNING INTO got one 40P01 in 4 runs of 4. `Session::admit` sets `has_writer` |
| The one upsert at REPEATABLE READ | not shown | 120 upserts of 1 to 5,000 rows, by either key, beside an update that committed before or during them, all got 40001 |

## Locks

| Item | Verdict | Evidence |
|---|---|---|
| K13 and W6: a list of keys takes a later row | fixed | Tried again: the waiter left the new row alone. `racing/rows-of-its-own-moment.txt` passes. |
| K13: a statement in a crowd reads other rows after its wait | fixed | `chains::a_statement_in_a_crowd_reads_other_rows_as_of_before_its_wait` |
| K13: a request in a crowd runs its earlier statements again, or finds a later key's new row | open | As if it had arrived later; a snapshot would stall the chain. Read in the code, and described in `waiter_runs_as_if_it_came_later.py`. |
| K13: a failed guard costs the place | fixed | `racing/failed-guard-before-a-wait.txt` |
| K13: a GRANT or an eviction moves a waiting statement's snapshot | fixed | `queueing/snapshots-outlast-a-grant.txt` |
| The same for an earlier statement of the request | open | `earlier_statement` in `waiter_runs_as_if_it_came_later.py`. [A fix was built](../waiting-with-a-commit-in-hand.md), and broke more. |
| FOR KEY SHARE, or a foreign key's check, misses a commit of its snapshot | fixed | `kept_locks::a_key_share_finds_all_commits_of_its_snapshot` |
| K37: 40P01 when a table's holder takes a stronger lock | fixed | `racing/stronger-table-locks.txt` |
| K37: 40001 for moved rows, LATERAL unions and partition DDL; a row's waiters keep their order | not tried | They stay. The reasons are in `journal/races-against-postgresql.md`. |
| K37: spilled rows stay locked after ROLLBACK TO | open | Seen with 5,000 rows, as the manual says: SKIP LOCKED passed them, and a writer waited. It went on at the transaction's end, and all sums were right. No script. |
| K37: 53100 after a stall | not tried | |
| K38: no client can tell overlapping increments from a wait | open | One can: a request with its commit in hand holds none of its claims while it waits. `commit_in_hand` in `waiter_runs_as_if_it_came_later.py`. [Two fixes were built](../waiting-with-a-commit-in-hand.md), and broke more. |
| K51: a waiter takes another row after an eviction | not shown | 96 waiters by a unique or primary key, a kill of the rows' node, and then another row under the key: each updated nothing. The opposite, a needless 40001, is open: `eviction_fails_a_waiter_for_a_fresh_row.py`. |
| K57: a small ON CONFLICT insert holds a row while it waits | fixed | `racing/failed-guard-before-a-wait.txt` |
| K57: partitions dropped one by one; two SHARE locks | open | `waits_where_postgresql_does_not.py` |
| K57: REASSIGN OWNED and temporary objects | open | `reassign_skips_temporary_tables.py` |
| K57: 40001 after a partition's rewrite | not tried | |
| W4: a multi-row INSERT draws ahead of its wait | not shown | Three rows, waiting at the second, while the holder drew 4: they got 2, 3 and 5. |
| W6: an IMMUTABLE function | not tried | It is among the answers' items. |
| `Slot::users` is counted by hand | fixed | Replaced by `LockUse`; `together/lock-uses.txt`. The probes found no dropped lock of a foreign key. The join of over 256 rows was not tried. |
| K49 for REVOKE | not shown | K49's script with a REVOKE, for 50 s of lost packets: no waiter wrote after an earlier one was refused. |
| A CACHE sequence draws ahead of a wait | no bug | Seen again (1 after `setval` to 500). The manual promises no order with CACHE. |
| A waiting batch has entered its later tables | open | `waits_where_postgresql_does_not.py`; also `duplicate_waits_for_a_later_table.py`. |
| A WITH of FOR SHARE holds later rows while its UPDATE waits | open | Seen again. No script, and not compared with PostgreSQL, where it should depend on the plan. |
| An update of a deferrable UNIQUE key lets FOR KEY SHARE in | open | Seen again. No script; listed as harmless, since no foreign key can refer to such a key. |
| LOCK TABLE NOWAIT after a handover | fixed | `lock_ends.rs` passes; see `locks-end-one-by-one.md`. |
| K50 by way of a split | not shown | 1,362 commits put back 30 rows too wide for their page, beside 36 pauses of 1.2 s. SKIP LOCKED found all 30 each time. |
| The remainder of locks that end one by one | fixed later | [A first fix](../bugs/locks-end-one-by-one.md) cut a queue of 600 workers to a tenth. [The second](../bugs/taker-passed-an-ended-takers-row.md) does not. |
| The remainder of clocks that differ | open | `clock_goes_back_after_a_full_restart.py`. The death of the one node that is ahead did not show it. |
| Writers starve a queued LOCK ... IN EXCLUSIVE MODE | no bug | They pass only while it waits for those who were locking rows when it came. Beside 18 busy writers and lockers, 40 such locks took 90 ms at most. |
| Under REPEATABLE READ, a foreign key's check passes after another unique column of the parent has changed | no bug | Seen again. The parent and the key that is referred to are there, and stay locked. A changed, moved or replaced key gave 40001, and no orphan was left. |
| After REINDEX, a parent whose key has changed gives 23503, and not 40001 | open | Seen. That parent is gone, so a retry would get 23503 too. No script. |
| A bare Parse's table lock outlasts ROLLBACK TO | open | Seen. The manual says so of all locks on tables. It ends with the transaction, or with the Sync outside one. No script. |
| A deferrable key's duplicate waits for FOR NO KEY UPDATE | open | `locks/duplicate_waits_for_a_locker.py`. It came with the next row's fix. No fix was built: it needs a new mode of lock |
| A deferrable key's check waits for its own waiter | fixed | `deferred-unique-keys.txt` |
| A deferrable key's needless 23505 and 55000 | fixed | `deferred-unique-keys.txt`, `partitions.sql` |
| A later writer wins a deferred key; a refused increment leaves no lock; NOWAIT of a row that has changed since the snapshot | open | `later_writer_wins_a_deferred_key.py`, `row_locks_differ_after_a_change.py`. No fix was built. |
| The remainder of a replaced parent | fixed | By reading: `early-check-refuses-a-new-parent.md` replaced that guess. `needless_refusals.rs` passes. |
| Waived claims beyond place 128 | fixed | The planted `recall_misses_late_claims` is caught by seed 77. Not aimed at an eviction. |
| Memory of a 15 MB row's versions; pruning at 128 MiB; K25 | not tried | |
| Under `deferred`, a read by a unique key waits | open | `waits_where_postgresql_does_not.py` |
| A function's `SET increments = deferred` is ignored | not shown | Two open transactions both called it, and neither waited. |
| Two holders of an advisory lock in a drain | not shown | Nine clients held one lock 1,581 times through 12 drains. No two spans from a grant to the last request that was answered overlapped. |
| NOWAIT waits for a paused holder | open | `nowait_waits_for_a_paused_holder.py`. No new try: a time limit would bring back the wrong answer of `locks-end-one-by-one.md`. |

## Copies

| Item | Verdict | Evidence |
|---|---|---|
| `promote` watches an abandoned folder | fixed | `gaps::a_promotion_needs_consent_while_commits_reach_its_own_series_beside_an_abandoned_one` |
| `promote` passes over a backup that is under way | fixed | `gaps::a_promotion_needs_consent_while_an_idle_first_site_is_still_reading_its_rows` |
| A standby with no kept note refuses its place | fixed | `gaps::a_standby_that_has_applied_no_segment_goes_on_without_its_old_series`. One of an earlier release still needs its old folder once |
| A gap whose last turn exceeds 128 MiB | fixed | `gaps::a_standby_crosses_a_gap_in_which_a_large_transactions_rows_change_twice`. Over 128 MiB of changed definitions are still refused (read, not run) |
| The test of a bucket's conditions has no timeout | fixed | `a_place_that_never_answers_the_test_of_its_conditions_is_given_up` |
| The check of a base was loosened for all releases | fixed | `a_base_that_lacks_any_part_of_a_named_tree_is_refused` |
| A short restart under load breaks the archive | fixed | `gaps::neither_commits_nor_the_archive_give_way_when_the_logs_fill_while_the_backup_is_away`, and the review's script |
| Campaigns broke the archive into folders | fixed, for two causes | That test, and `gaps::all_nodes_can_be_evicted_at_once_and_join_again`. The campaigns were not run again |
| The newest restore lacked an incomplete folder's commits | open, as W3 | After a gap nothing is restorable until the new base is complete. `restore` and `promote` name the folder. That campaign was not traced |
| W3: a full stop leaves a gap | open | `copies/full_stop_leaves_a_time_that_cannot_be_restored.py`. The fix that was designed changes how a cluster starts, and lets a copy of the disks in: journal/shelved-logs.md |
| A clone at the original's addresses | open | `copies/clone_at_the_same_addresses_takes_the_place.py`. It can't be told from a documented move: journal/shelved-logs.md |
| Such a clone hides what the original has archived | not shown | It was refused the place after the original's backup had been stopped or killed, and with another key. Each restore had the original's rows |
| Stores that move in an upgrade's stop lose their place | open | `copies/stores_moved_in_an_upgrade_lose_their_place.py`. A fix was undone, since it let a clone in |
| An upgrade that is rehearsed on a copy takes the place | fixed | `moved_stores::a_store_of_another_release_may_be_a_twin` |
| A clone of the last release that is moved in its upgrade takes the place | fixed | `last_release::its_clone_does_not_get_the_place_by_being_moved_in_the_upgrades_stop` |
| An outage of 40 s starts a new folder | fixed | `gaps::the_archive_outlasts_an_outage_that_is_longer_than_a_hold` |
| A failover slot is gone after a promotion (K5) | open | `copies/failover_slot_is_gone_after_a_promotion.py`. No fix was tried: the archive would have to carry the stream |
| K5: full stores end all slots | no bug | It is the stated limit, and consumers get 55000. `full_disks` passes |
| A note that is only owed keeps a backup from its place | not shown | The review's script for it passed. The window is still in the code. Closing it would mean not storing confirmed commits while a cluster takes no note |
| K6: older readings are not read back | no bug | The manual says so. With a flipped bit in an older reading, `restore --at` named the file and refused, and the latest restore was right |
| K15: a partition without a replica identity | fixed | `feed::losses::partitions_that_a_statement_does_not_rule_out_need_a_replica_identity_even_if_empty` |
| K39: prepared DDL holds up other DDL | fixed | `shortages::prepared_definitions_count_towards_the_bound_and_hold_up_no_others` |
| K40: a paused backup never archives again | not shown | Its test and the others that pause a backup passed, in one run on a very busy machine |
| W10: changes of a dropped table, and rows inserted and deleted | no bug any more | Both are sent since events are recorded. Tried with a dropped table and a dropped partition |
| A slot's memory for each increment; the capture's commits fill the logs | fixed | `the_log_does_not_keep_the_stream_of_a_commit_of_many_increments_in_memory` |
| The reader maps a 128 MB stack for each batch | no bug | It is address space that is given back. After 100 readings a node's virtual size was the same, and 7 MiB more were resident |
| PREPARE after `pg_export_snapshot`, or with a shared advisory lock | fixed | The scenario `two-phase/statements.txt` |
| `lock_timeout` counts a wait for room in the log | fixed | `stuck_logs::a_wait_for_room_in_the_log_is_no_wait_for_a_lock` |
| A promotion gives ids again | fixed earlier | `heirs::it_gives_no_id_of_a_transaction_that_it_lacks` |
| `check` and a backup overlook a freed tree | fixed earlier | `live_trees::a_table_whose_tree_was_freed_fails_the_check_and_the_backup_until_it_is_dropped` |
| The upgrade's session keeps `transaction_timeout` | no bug any more | It clears it (read, not run) |
| A pause of all nodes starts a new folder | fixed | `gaps::all_nodes_can_be_evicted_at_once_and_join_again` |
| Feed: an outbox's key is used again, or has EXCLUDE; a key changes beside an insert; a write before REPLICA IDENTITY NOTHING or RENAME; writes around DETACH, ATTACH, TRUNCATE and a rewrite | not shown | Ten such transactions gave the right events. No subscriber applied them |
| `max_slot_wal_keep_size = -1` | fixed | `feed::slots::a_slot_can_be_without_a_limit` |
| The check leaves its sessions waiting | fixed | `the_tables_that_a_prepared_transaction_holds_are_named_and_the_others_checked` |
| The check waits behind a migration that waits for a prepared transaction | fixed | `a_check_ends_behind_a_migration_that_waits_for_a_prepared_transaction` |
| LISTEN, NOTIFY and LOCK on a standby | fixed | `read_only::a_standby_refuses_what_could_not_work_beside_the_first_sites_commits` |
| `check` waits for ever beside prepared DDL | fixed | `checks::the_tables_that_a_prepared_transaction_holds_are_named_and_the_others_checked` |
| A delegate's late note stops a standby | not shown | 126 loads with workers were terminated beside a paused node, and their tables dropped. The standby followed, through two runs of its collector |
| A restore pledges twice | not shown | 40 prepared transactions had 115 MB of rows, and a deferred debit each. After a restore the rest of the balance could be spent, and all committed |
| The cluster's first id | not shown | The first eight ids of three new clusters, drawn at once, had the same status after a restore |
| `--keep` with a slow standby | no bug | With `--keep 1`, a standby that was paused for 20 s crossed to the next reading by itself, twice |
| `--keep` counts a broken reading | not shown | With a file of one reading deleted, and two restarts, the earlier sound one stayed and each restore was right. A broken one does count after a restart, but the newest is checked before any is deleted (read) |
| A second `backup --follow` | no bug | Two that start at once write a folder each. Otherwise one of the two exits, and names the rival. After 12 rounds under load, restores and promotions had every commit |
| Object ids of a prepared record after a wrap | not tried | It takes four billion ids |
| Slots after `accept-loss`, also if advanced first | fixed | `feed::forks::only_a_consumer_that_has_lost_commits_is_refused`. Its journal entry names two cases that it does not cover |
| Advancing past an undecodable commit | fixed | `feed::decoding::a_commit_that_cannot_be_decoded_keeps_back_neither_of_its_neighbours` |
| Two publications, of a root and its partition | no bug | The subscriber copies the partition twice, and stops at a duplicate key. It does the same with PostgreSQL 15 as the publisher |
| Feed: a slow replay of a wide hot row; bulk writes behind a stalled capture | not tried | A followed row of over 4 kB is no longer incremented. No way was found to stall only the capture |
| The feed's leads on inlining, function calls and generated partitions | one is open | `ON CONFLICT ... WHERE f(a)` still gets 42P10: `statements/valid_statement_gets_another_error.py`. `GROUP BY f(a)` gives 42803 now. Whether a function in FROM is called for no rows depends on the plan. A partition's own generation expression gets 42804. A function that calls itself was not tried |
| Unfinished work through two copies | added | `unfinished_work`: 8 kinds, 3 fates, 4 chains, rows and locks. It checks the collector's list, and does not wait for the collector |
| That test, `copies::a_restore_and_a_promoted_standby…` and the two of evictions in `gaps` each failed once under load | not shown | They passed 70, 20 and twice 47 runs at loads of up to 300. With processes stopped at random for up to 3 s, all four fail, since none expects a lost lease or a silent store. One such run began a new folder, when its only witness was away for 30 s. None showed a wrong row. 300 random pauses of both nodes broke no archive |

## Moving

| Item | Verdict | Evidence |
|---|---|---|
| K11, W8: a superuser writes to the source after a cutover, or to tidepool after a return | fixed | `closed_sides::a_superuser_writes_only_to_the_side_that_is_open`. DDL, `nextval` and `session_replication_role = replica` still pass |
| K11: `pg_hba.conf` is not carried | open, by design | It is named, and not carried: `the_addresses_to_which_the_source_limits_its_clients_are_named` |
| K11, W2: writes to the first site after `promote` | fixed earlier, as far as the archive shows them | `a_promotion_needs_consent_while_the_first_site_is_in_use` (not run again here). Nothing fences the first site |
| K18, W8: the target shows parts of transactions before the cutover | no bug | Read, not tried. Until the cutover only superusers and grantees get in (M4), and the manual says so |
| W8: a plain import misses later writes | no bug | It copies one snapshot (M1) |
| W8: only small tables are compared | fixed earlier | `a_cutover_compares_tables_of_any_size_and_leaves_the_source_open_if_one_differs` |
| W9: old rights and unlogged rows return | fixed | `revoked_rights_and_old_passwords_return_only_with_consent`, `unlogged_rows_are_left_behind_only_with_consent`, `old_check_options_are_named`. Bodies of functions and views are not compared, and materialized views only get a warning |
| K39: the rehearsal refuses a record of two types | fixed | `a_record_may_have_other_types_on_another_branch` |
| `status` and the way back | fixed | `the_status_names_a_way_back_that_has_stopped_or_is_behind` |
| Second reading of `769a15ab`: a quiet or slotless cluster stays open, a frozen one hangs the command, a failure leaves the subscription disabled | fixed | Three tests on accepting loss in `closed_sides.rs` |
| The same: a domain's check runs as PostgreSQL's superuser | fixed | `comparing_policies_runs_no_roles_code_as_a_superuser` |
| The same: grant options are not compared | no bug | tidepool has none, and the import names them |
| Doubt: `69d893fa`'s slot name is not random | fixed | `no_one_goes_back_from_another_cluster_with_a_slot_of_the_same_name`, which makes such names by hand |
| `go-back` cuts off other consumers unnamed | fixed earlier | Tried: it names the slot, and its changes could be read after the return |
| `close` compares clocks of different nodes | fixed earlier | Read: it goes by process ids |
| Ctrl-C of `go-back` leaves the subscription disabled | fixed earlier | It is dropped in the opening's transaction. `round_trip` stops it at four points |
| A keyless table's 1.0 and 1.00 on the way back (two leads) | no bug in tidepool | Tried: PostgreSQL deletes the other row. `go-back` names the table and opens tidepool again. With `--skip-comparison` it goes unseen |
| Powers of `numeric` differ from 18's, unnamed | no bug | Tried: the digits are PostgreSQL 15's. The import does not name it |
| `pg_restore -j4` left two balances wrong | no bug in tidepool | Tried: a partitioned table's trigger does not wait for its partitions' rows. With one job's first statement held back by a proxy, it fired for restored rows in all four pairings of PostgreSQL and tidepool. Once the job had its lock, in none of 12 runs |
| `pg_restore --clean` of a partitioned table | fixed | `a_partitioned_tables_keys_are_dropped_as_pg_restore_cleans_them` |
| A second `backup --follow` ends the first | not tried | |
| COMMIT PREPARED ends in 57014 or 53100 | not shown | It committed under a timeout of 1 ms with 100,000 rows, and of 200 ms with two stores paused for 0.7 s. Full disks were not tried |
| Debezium's `read.only` snapshot and the feed's ids | not shown | On one node the feed's ids stayed above the snapshot's, also after 100 ids were rolled back. Neither a wrap nor Debezium was run |
| `restart_lsn` equals `confirmed_flush_lsn` | not tried with Debezium | They are equal here, and differ on PostgreSQL |
| Positions are denser than PostgreSQL's | no bug | Tried: on PostgreSQL a position plus its message's length passes later commits too (3,048 bytes in 216 positions) |
| Leases and a paused machine | not tried here | It was taken up with `paused_vm_serves_stale_reads` |
| `Archive::open` does not sync the parent | fixed | `each_directory_that_gains_an_entry_is_synced`, and `strace` before and after |
| `is_transient` retries a lasting error for ever | fixed for `pg_dump` | `an_import_gives_up_if_only_pg_dump_cannot_connect`. A side that can't be reached is still waited for, as documented |
| Known: new partitions in a circle | fixed | `the_rows_of_new_partitions_may_refer_to_each_other` |
| Known: `--accept-loss` forces row security again | open, no fix possible on PostgreSQL's side | `accept_loss_undoes_a_migration.py`. An event trigger could notice NO FORCE. But the manual has FORCE added on tidepool only, so a migration that lifts it for a while sends PostgreSQL the same statements (the case `forced_again`), and would then show the owner hidden rows. To leave FORCE on needs `run_as_owner`, which runs owners' code as a superuser, or BYPASSRLS in every database |
| Known: a second VACUUM FULL | fixed | `a_table_that_was_rewritten_twice_is_judged_by_its_rows` |
| A table that is replaced during a plain import is copied as empty | fixed | `a_table_or_column_that_is_replaced_after_the_snapshot_stops_the_import` |
| A replica's unlogged tables are copied as empty | fixed | `an_unlogged_table_of_a_replica_does_not_pass_for_an_empty_one` |
| Generated values change beside a check or an index with a function | fixed in part | `generated_values_are_compared_beside_a_check_that_calls_a_function` and its neighbour. Open: `import_recomputes_values_beside_an_index.py` |
| An import fails if a table is dropped after its copy | fixed, unless it was empty | `a_table_that_is_dropped_after_its_copy_does_not_stop_the_import`; `import_refuses_what_it_could_copy.py` |
| SET SCHEMA counts as replacing a generated column's function | open | `import_refuses_what_it_could_copy.py`. PostgreSQL's catalog does not tell the two apart |
| A return gives back a definer's trigger | fixed | `a_definers_trigger_that_was_dropped_on_tidepool_is_named` |
| A rehearsal never ends beside a new partition | fixed | `a_rehearsal_does_not_wait_for_a_partition_that_no_one_takes_in` |
| Known: a materialized view fails the import at its end | fixed in part | `a_materialized_view_that_its_owner_could_not_fill_is_named_before_the_copy`, also for row security. Open: a function that is called for each row (`materialized_view_fails_the_import_at_its_end.py`) |
| A return gives back a dropped view or definer's function | fixed | `views_and_definers_that_were_dropped_on_tidepool_are_named` |
| Known: a way back stops at a TRUNCATE or a dropped column | open | `way_back_stops_at_a_truncate_or_a_dropped_column.py`. No fix was built: PostgreSQL's worker refuses both, and truncates no parent that it does not subscribe to. Publishing by roots would change every way back. `status` now names a stop |
| Known: `system_user` stops pg_dump 15 | fixed, but for `--inserts` | `the_name_system_user_comes_back_from_a_dump`; `dump_with_inserts_stops_at_system_user.py` |
| The manual's out-of-date statements | fixed | Publications, REPLICA IDENTITY, the standby's rate, the backup's terms, a subscriber's policies, watching a way back. Left: the paragraph on copied disks, single runs in the README, and hashes in CHANGELOG.md |

## Stores

| Item | Verdict | Evidence |
|---|---|---|
| K3, W1: three stores, the third away, no node left | open, no fix possible | The disks are bit for bit those of an earlier power cut: store `old_disks` |
| K3: four stores or more, in any order of starting | fixed | Store `operator::the_status_says_so_when_something_is_lost`, 700 seeds. A witness that the disks take for dead stops the cluster only when it is back: `late_evidence` |
| K3: a step back of under 100 ms | open, no fix possible | No survivor has anything that differs (journal/late-evidence.md). Not tried again |
| K3: a late node, and the old disk is a former holder's | open; shown only on simulated disks | Store `late_evidence::a_late_node_stops_a_successor_that_has_copied_an_old_disk`, which is expected to fail. On real processes, with the cut at various moments of a removal, the cluster stopped and said so in all 10 runs: some slice still had both bad disks as holders. No fix was built: the evidence would have to outlive the handover and the store's removal |
| K9: `--trust-old-files` | open, no fix possible | Format 3 has no mark, so the bytes are the same. It is refused without the flag: store `format_3`, which passes. No new attempt |
| K26: restless leader among 204 stores | open, not traced (no test) | On four shared cores, 60 idle stores kept one leader for 45 s, and in a second run changed it once during `init`. 102 and 204 starved those cores, and `init` did not finish; 102 changed leaders every few seconds, before these fixes too |
| K28: a pause, then a death | open, no safe fix for three stores | `paused_store_then_a_death.py`. Store `write_off::a_written_off_store_that_returned_by_one_peer_would_lose_commits_to_one_bad_disk`. A fix for four stores or more was not tried |
| K29: commits that fit only one by one | fixed | Cluster `full_disks::commits_that_fit_only_one_by_one_succeed_or_are_refused`, and for commits in turn `a_commit_just_after_another_node_has_taken_the_room…` |
| `69d893fa` opens upgraded stores, and marks them as damaged | fixed | `last_release::…its_stores_go_on_and_are_backed_up_to_the_same_place`, and a try with that release's program |
| A rolled-back PREPARE leaves the disks full | open | `rolled_back_prepare_leaves_the_disks_full.py` has the cause. Dropping a stored table of 25 MB ended the wait. No fix was built: the cache would have to call off writes that are in flight, splits among them |
| A cold start waits for a store that was healed away | open, no safe fix found | `cold_start_waits_for_a_store_that_was_healed_away.py`. A narrower wait [lost commits](../bugs/cold-start-serves-before-its-witness.md), and was undone |
| K53: no witness file on a full disk | fixed | Cluster `full_disks::a_store_that_starts_on_a_full_disk_makes_its_witness_files` |
| K53: a small store under many shards | not tried | The review's four cold starts did not show it |
| Lead: the margin counts a successor | fixed | Store `operator::a_store_can_be_lost_when_the_status_says_so` |
| Lead: `check` gets no response for one slice | fixed | The test in `check/src/copies.rs`. Not shown on a real cluster |
| Lead: `review_doubts` and an old map | fixed (earlier) | Store `late_evidence::an_empty_disk_that_first_hears_an_old_map_is_still_a_bad_one` |
| Lead: `accept_loss` gives up more than it names | fixed (earlier) | Store `accepting_loss::giving_up_a_store_accepts_no_bad_disks_elsewhere` |
| Lead: a zone over 77% full | fixed | Store `healing::a_zone_that_is_back_gets_its_share_though_that_fills_most_of_it` |
| Lead: an empty store lists no living store but itself | no bug | Tried both ways: it waits, the status names it, and the others heal. It knows no address to ask, and the manual says to keep one in `--stores` |
| Lead: a death during a removal | no bug | Tried: commits went on, none was lost, and the removal ended once the store was back. Three copies need three stores |
| Lead and doubt: "Ready for `tidepool upgrade`" while down | fixed | Cluster `missing_stores::the_status_names_the_step_for_two_missing_stores_and_its_risk` |
| Doubt: seed 580 leaves no leader | no bug, by reading | openraft lets a removed voter stand until its removal is committed. Only the simulator's stand-in did not, and it now does. The old seed was not replayed |
| Doubt: a new process adopts another cluster | no bug | Shown, with one secret for both and an address of the list taken over. A list whose other stores have moved looks the same, and must work |
| Doubt: a late witness's Raft log | fixed | `voters::a_late_store_whose_log_has_outgrown_that_of_two_old_disks_takes_theirs` |
| Doubt: seed 3040079 gets 53100 | not tried | |

## Access

| Item | Verdict | Evidence |
|---|---|---|
| K7, W14: the trail fails open | fixed | `audit_trail`: `a_full_log_…`, `a_commit_whose_record_…`, `relatives_statistics_…` |
| K8, W12: no TLS with a bare command line | fixed | `strangers::off_loopback_tls_is_required_or_its_lack_is_shown` |
| The rest of K8, W12, W13 and W14 | no bug | [Nothing leaks under default settings](../caveats-about-access.md) |
| K10: lax rights | fixed | `rights::what_postgresql_denies_is_denied`, `hidden_values::tableoid_and_…` |
| A denial's line has no text after a long comment | no bug | Seen again. It names the role, the client and the table, and nothing was done |
| Logs and `tidepool.env` readable by all | fixed | Both have mode 0600 |
| A refused CREATE SUBSCRIPTION or USER MAPPING logs its password | fixed | `cluster/passwords.rs`; tried again |
| A publication's new owner, another database's slot, a stored setting with a dot | fixed | `rights::what_postgresql_denies_is_denied` |
| `RETURNING 1` on a view with an INSTEAD OF trigger needs SELECT | fixed | `returning-from-triggers.txt` |
| `SET app.key = secret` in the statistics; CREATE TABLE AS EXECUTE logs a password | fixed | `no_constant_survives`, `audit_trail::a_password_is_hidden_…` |
| DISCARD ALL fails by a timeout | no bug | By reading: any passing failure of a reset ends the connection (`resets.rs` tests others) |
| `pg_read_all_stats` may use the console | no bug | It can read the same in SQL |
| Confined code uses its caller's cursors and advisory locks | fixed | `confinement::confined_code_leaves_…` |
| `old.tableoid` through a view | fixed | `hidden_values::tableoid_and_…` |
| A password that nothing calls one is logged | open | `audit_logs_a_password_that_is_not_called_one.py`. Its record is written before any statement makes it a password, and up to then is like that of any other value. Hiding settings' values would miss a table's; `pgaudit.log_statement = off` hides all |
| An unquoted value of a stored setting in the statistics, or of a password's in the trail | fixed | `no_constant_survives`, `no_statement_logs_a_password` |
| A node without a lease judges logins | fixed | `it_judges_no_login_by_the_roles_that_it_last_knew` |
| A restored trigger runs as its table's owner | fixed | `a_dump_keeps_the_makers_of_triggers`. PostgreSQL records no maker, so its dumps have none to restore |

## Schema

| Item | Verdict | Evidence |
|---|---|---|
| Each migration against each use | not shown | `migration_pairs`, all 2,550 pairs in both orders. In 15 an older snapshot found a truncated or replaced table empty, as PostgreSQL documents. No cursors, dumps or second migrations among the uses |
| An older snapshot's upsert gets 40001 after REINDEX | fixed | `racing/upsert-after-reindex.txt` |
| A temporary view after ATTACH; a foreign key dropped and added | open | `needless_errors_around_a_migration.py` |
| ATTACH with an incomplete ONLY index makes the root's constraint invalid | not shown | Three levels of partitions: the root's index stayed valid, and a duplicate got 23505 |
| DROP SCHEMA fails after LIKE lost a function | not tried | LIKE no longer loses it |
| An uncommitted view keeps an index's old name | fixed | `beside_ddl::a_view_that_is_not_yet_committed_…` |
| An enum variable after ADD VALUE and COMMIT | fixed | Shows on `69d893fa`, and no longer does |
| Two SHARE locks wait for each other; REASSIGN OWNED passes over temporary objects | open | `waits_where_postgresql_does_not.py`, `reassign_skips_temporary_tables.py` |

## Answers

| Item | Verdict | Evidence |
|---|---|---|
| A row's field loses its domain | fixed | `domains-in-calls.txt` |
| An IMMUTABLE reader sees a later commit | fixed | `immutable-readers.txt` |
| ROW_COUNT misses a NULL | fixed | `rows-of-expressions.txt` |
| A write of no partitions needs a replica identity | fixed | `partitions_that_a_statement_does_not_rule_out_...`; no needless refusal in 1,200 random writes |
| A write of no rows ignores a replica identity | fixed for simple conditions, open for others | The same test; 509 of PostgreSQL's 718 refusals. `invalid_statement_is_run.py` |
| An upgrade keeps a call's old type | fixed | `its_indexes_and_materialized_views_take_the_wider_type_of_a_call` |
| An upgraded `%TYPE` signature | fixed | `its_functions_are_found_by_the_text_that_made_them` |
| A restored virtual column | fixed | `a_virtual_column_comes_back_as_one` |
| An old index on `round(eur)`, or on a renamed column of a domain | not shown | `its_indexes_agree_with_calls_that_a_domain_now_decides` passes on `4ac9e867` too. A stored call keeps its built-in, and a rename respells the text |
| Old indexes on functions with mended queries | fixed | `its_indexes_on_functions_with_mended_queries_are_rebuilt`. It still goes by a body's words |
| An old index or column that follows DateStyle | lookups fixed, and the check names it; duplicates and the dump open | `its_indexes_that_follow_the_styles_...`; `upgrade_leaves_old_definitions.py` |
| A failed rebuild leaves a stale unique index in charge | open | `upgrade_leaves_old_definitions.py`. No fix was tried: 55000 would stop writes to sound tables again |
| An upgraded view prints a call without its domain's cast | open | `upgrade_leaves_old_definitions.py`. Its text calls another overload. No step of the upgrade respells texts |
| So does a new definition | fixed, but open for checks, indexes, generated columns, and domains with a length or a collation | `a_dump_keeps_the_calls_that_a_domain_decides`; `restored_call_reaches_another_overload.py` |
| A rebuild lacks a setting that only clients set | open | `upgrade_leaves_old_definitions.py`. The setting is stored nowhere, and a sound entry differs from the rebuild's just as a stale one does |
| A volatile aggregate within an ORDER BY key is shared | fixed | `repeated-keys.txt` |
| A literal for a domain's interval; COLLATE under a cast to a domain | fixed | `entering-a-domain.txt`, which has defaults and parameters too |
| That COLLATE spoils an upgraded index | fixed | `its_indexes_on_a_cast_over_collate_are_rebuilt` |
| An upgraded definition with a bare `tableoid` | bodies fixed, dumps open | `its_bodies_keep_the_table_of_a_bare_tableoid`; `upgrade_leaves_old_definitions.py` |
| A trigger that its table's owner restores | fixed | `a_trigger_that_an_owner_restores_does_not_become_its_own` |
| An empty simple query commits a pipeline | no bug | Seen. So it does in PostgreSQL 15, though not in 18 |
| `RESET transaction_read_only` | no bug | It is held to the rules of SET: 25001 after a query or in a savepoint. PostgreSQL 15 lifts the mode even then, and 18 refuses any RESET. By reading, a standby's default is read-only |
| A void parameter that is named, or for an INOUT with a default | no longer shown | Seven such CALLs answer as in PostgreSQL 18 |
| A cascade to a row that its trigger has changed | open | `invalid_statement_is_run.py`. PostgreSQL refuses it. In twelve tries the cascade took each row as the trigger had left it, or failed with 23503. No fix was tried |
| A child declares a check that it inherits | fixed | `checks-declared-again.txt` |
| An import from 18 of a child with its own primary key | open | `import_refuses_a_childs_own_not_null.py`. The import names the table and copies nothing. No fix was tried |
| FETCH from a finished portal; an empty portal runs twice | fixed | `a_fetch_finds_nothing_in_a_portal_that_ran_to_its_end`, `an_empty_portal_may_run_again` |
| DROP TRIGGER with its firing pending | open | `needless_or_other_errors.py`: 55006. No fix was tried |
| JDBC's OUT parameter of a procedure | fixed | `a_void_parameter_stands_for_a_procedures_output` |
| A bare `tableoid` | fixed | `whose-tableoid.txt` |
| The binder weighs the subtree at each level | no bug | Only time, and bounded by the limits on depth and parts: 200,000 parts 1,400 deep took 0.8 to 2.9 s, and 0.65 to 2.9 s one deep |
| A subquery stops guarding a LATERAL item | not shown | The lead's query answers as PostgreSQL 18 |
| A nested WITH under NOT MATERIALIZED, or in an unread column | fixed | `unread-subqueries.txt` |
| Inlining: an updatable `f(a)`, an ungrouped argument, ROLLUP of equal arguments | not shown | Each answers as PostgreSQL 18 |
| A unique index with a class of another string type | open | `unique_index_ignores_its_operator_class.py`. [One fix was undone, and another would break foreign keys](../bugs/unique-index-ignored-its-operator-class.md) |
| The order of `hstore` | no bug | It does differ. PostgreSQL gives that order no meaning, and ours is in stored keys |
| A running function across RENAME VALUE | fixed | `renamed-labels.txt` |
| A prepared statement reads a renamed label anew | no bug | Seen. So does PostgreSQL 15 whenever it plans again: it gave the old label's rows in one try, and the new one's in another |
| `current_schema()` of an unused `pg_temp` | fixed | `temporary-schema-in-the-path.txt` |
| A default's zone; `security_barrier=false`; a sequence's UNLOGGED | open | `catalogs_differ_in_details.py`. No row of a user's table differs |
| A stored value meets its domain's check again; `from_sql`; 23505 in REFRESH; DISABLE TRIGGER ALL; an index on a call that checks a domain | open | `needless_or_other_errors.py`. Each is an error, and not silent |
| An IMMUTABLE call with constants is not folded; BETWEEN computes its operand once | no bug | Seen. PostgreSQL's counts come from its planning and rewriting |
| A polymorphic literal is checked against a domain | no bug | Seen with a function in SQL, whose unused argument PostgreSQL drops by inlining |
| A partition's NEW as its parent's row | fixed | `rows-of-partitions.txt` |
| An enum variable after ADD VALUE and COMMIT; a volatile row with an ICU field as a sort key | not shown | One try each, equal to PostgreSQL |
| A first domain makes an old unique index refuse writes; the check's 42704 | not shown | One try each, after an upgrade from `69d893fa` |
| `power`, `width_bucket`, an interval's quarter, `to_char` | no bug | Equal to PostgreSQL 15, or 0A000 |
| A binary `name` is cut | fixed | `a_binary_name_is_not_cut` |
| Execute on a BINARY cursor gives binary | no bug | By reading: Describe names the same format, so no value is misread |
| CALL that commits later in a pipeline | no bug | Seen: 2D000, which is the rule of PostgreSQL 18 |
| SET between two fetches; gaps in `serial` | no bug | A STABLE function may keep its value for a statement, and a sequence may skip. A failed INSERT of 1,000 rows drew 256 for PostgreSQL's 2 |
| 57P03 after a commit in a demotion | not shown | On a demoted node, COMMIT, DEALLOCATE and asyncpg's reset all passed, and only the next payment got 57P03 |
| A late failure's error after ReadyForQuery | not shown | By reading: `Connection::fail` makes any such error the connection's last word |
| K46, the regression replay | fixed | Each excuse now allows one recorded answer, another order, or for oids and plans other rows in the same columns. The 83 under order, volatility, limits and failed indexes were read: one hid a repeated call in ROWS FROM (`unread-subqueries.txt`). Those about catalogs were recorded unread |
| K46, isolation specs | no bug | The 11 whose outcomes differ were played again and read. Each difference is an error here, the outcome of arriving later, another plan or message, or a failure that waits for the commit. `updwctefail` gives what PostgreSQL gives without a wait |
| K46, Rails and Django | not tried | |
| W7, a plain dump changes the order of text | no bug | Not run. Such a dump does not hold its database's collation, so nothing that restores it can know |
| W11, `uuidv7()` | fixed | `own-newer-functions.txt` |
| W11, an old row that its CHECK turns down | no wrong answer; open for increments | Tried with a replaced function: queries find the row, since no plan trusts a check. An increment of another column passes (`invalid_statement_is_run.py`) |
| W11, a copied cluster's backup | not tried | |
| The check lacks a role's `search_path` | fixed | `an_index_is_checked_with_its_owners_search_path` |
| DDL with a pending check; SELECT INTO under EXECUTE | fixed | `ddl-before-deferred-checks.txt`, `rows-of-expressions.txt` |
| K36 | open | `valid_statement_gets_another_error.py`; 92 and 113, also in a replay of 15.19 after the last fixes to the binder. No fix was tried |
| Queries with effects, windows, grouping sets, views and functions | not shown | `no_rewrite_changes_an_answer_or_how_often_a_function_runs`, and 6,000 more. PostgreSQL is the only oracle; there is no switch for the rewrites |

## Stalls

All 24 of the review's scripts were run again on a release build, and were right.

| Item | Verdict | Evidence |
|---|---|---|
| K19, a lasting collapse after a pause | the collapse is fixed; [the 90% is missed](after-the-fixes.md#the-rate-after-a-pause) | `cluster/ddl_beside_queues.rs`. [The simulator and the audit](../rates-after-faults.md) now demand the rate, and the simulator catches it when it is planted |
| K20, half the rate with 3 TB after a store's loss | not tried | It needs many machines, and stays a known issue |
| K21, no answers on starved cores | fixed in part | Two unbounded waits that fit it: `a_forwarded_commit_waits_no_longer…` and `waiters_share_only_a_lack_of_answers…`. The three campaigns were not run again, so it stays a known issue. A small one beside 12 busy loops on its four cores, starved 47 to 76% of the time, kept every promise, and its longest wait was 3.3 s |
| K22, 96 nodes and one sequence | not tried | It needs many machines. The larger stock is still taken back, and it stays a known issue |
| K23, a lost page of an unread index | fixed in part | `an_entry_for_a_leaf_that_cannot_be_read…`. Open: a page that is lost after it was read (`stalls/replay_waits_for_a_lost_page.py`). No fix was built. To skip the write would lose a commit, so such writes need a home outside the logs, which is a new format |
| K27, evictions without a fault | not tried | It was seen on many machines, and stays a known issue. One cause is fixed: `an_entry_that_is_slow_to_commit_ends_only_the_lease_that_it_is_about` |
| K30, `workload history` hangs | fixed | `a_silent_server_is_probed`. With all packets dropped, a waiting `workload load` gave its connection up and called again. That this was the hang on many machines is only likely |
| K31, deferred increments time out | not shown | 720 interactive clients on 12 nodes and four cores, for 30 s. The audit was right, but the longest wait grew to 6.2 s, with a median of 0.07 s. So it stays a known issue |
| K32, 100 failed tries under REPEATABLE READ | not tried | It needs 24 busy nodes, and stays a known issue |
| K33, the feed and a standby fall behind | open | Plain speed, and a known issue. Whether the reported lag is true then was not tried |
| K34, long waits after a death | open | Just after a large UPDATE, a tester saw 2.0 to 2.3 s (`stalls/death_after_large_writes.py`). We saw 1.6 s, and 1.9 s on `69d893fa`. It is the replay's speed. The cases at 3 TB were not tried |
| K35, no timeout ends a commit | fixed | `slow_logs.rs` of the node's scenarios |
| K39, a late timeout | not shown | A timeout of 1 s ended a literal of two million timestamps after 1.2 s. A view with 120,000 items gets 54000 after 1.3 s |
| K47, a test fails beside one starved node | not tried | The record does not name the test. By it, the node was rightly demoted |
| K54, a stalled standard error | fixed | `a_log_that_no_one_reads_does_not_keep_a_failed_process_alive` |
| K54, a name that never resolves | fixed | `a_first_lookup_that_never_ends_is_an_error` |
| K54, a long string of SET or LISTEN | fixed | `a_cancel_ends_a_query_string_of_settings` |
| K54, many prepared statements in a shortage | no hang, but slow | Each statement of that connection weighs them all. It can be cancelled, and lets others run, as the same test shows |
| W5, a frozen node's clients believe that they hold advisory locks | no fix is possible | A frozen process can tell no one, and the others must go on. PostgreSQL's clients are no better off after a failover. For a node that runs it is fixed: `the_holder_of_an_advisory_lock_is_cut_off…` |
| A paused machine serves old reads | fixed in part | [Once its time of day is set right](../bugs/lease-ignored-the-time-of-day.md). Open before that: `stalls/paused_machine_serves_stale_reads.py` |
| Logins queue behind an upgrade's step | fixed | `logins_that_queue_for_a_blocked_step…` |
| A superuser's login in a storm | fixed in part | None is dropped. Open: one may take over 12 s (`stalls/login_storm_cuts_off_the_superuser.py`). A release build passed it twice, and then took 7 to 15 s on two busy cores. No fix was built: the logins share one queue, so a superuser's would need to be told apart before it has proved who it is |
| Fresh bounds for each waiter at sequences, the catalog and the inbox | fixed | `waiters_share_only_a_lack_of_answers…` |
| `Work::Closing` has no bound | fixed | `a_closer_waits_for_those_inside_but_not_for_ever…` |
| A cancelled wait for a second advisory lock costs the first | fixed | It showed on real processes. The session now ends in that answer: `a_cancel_does_not_hide_the_loss_of_advisory_locks` |
| An OR of two ANDs of 30,000 terms | fixed | It showed. `an_or_of_two_long_ands_is_planned` |
| EXPLAIN of 30,000 CTEs | not shown | A timeout of 1 s came after 1.6 s |
| Open transactions pin pages | not settled | One of 24,000 increments on rows of 30 KB committed, with two nodes at 580 and 519 of their 600 MiB. A larger one may still get 53200 |
| A slot's functions say 40001 for an unknown outcome | fixed | `no_error_says_that_nothing_was_done_once_a_slot_has_moved` |
| An evicted node's client gets 40001 for 57P03 | no bug | [Its transaction has not committed](../bugs/slot-is-consumed-by-a-call-that-says-retry.md), and a retry is right |
| `pg_stats` leaves out a table that it can't read | fixed | `neither_workers_nor_samples_make_a_statement_wait_twice` |
| Second runs beside unrelated DDL | fixed | `ddl_on_another_table_makes_no_waiter_run_again` |
| A starved background task holds the catalog's lock | fixed in part | Its waiters have a bound, and heed a cancel. Not tried with a starved task |
| Process ids repeat every 2,047 incarnations | not tried | Read: two sessions would also need the same 20 random bits |
| A crash loop under new names uses up the epochs | not tried | Read: it is so, after some half a million starts |
| sqlsmith does not start | open | `pg_type` has no `internal`. No test |
| `pace.rs` on busy cores; processes that are stopped for 70% of the time; the supervisor's locks; a node that drops large packets and keeps rejoining | not tried | |
| The capture's memory; the decoding thread's interrupt; workers of UPDATE and COPY; the size of cached plans; a large UPDATE after a wait; a second run's admission; HAProxy's hour; PgBouncer after a 57P03 | not tried | |

## Tests that were weakened, and what was not audited

A model that wrote none of these changes read today's code for them, and ran nothing. None of the weaker tests has been restored.

| Item | Verdict | Evidence |
|---|---|---|
| K44: `many_stores_talk_to_few_others` leaves out the start | Still weaker | `addressees` forgets earlier frames (`00097baa`, which gives no reason) and then watches 20 s (`e1910be8`). It would miss a store that talks to all the others only while the cluster starts and fills. |
| K44: `plans.sql` allows one more request | As strict as the promise needs | The promise is that an upsert's keys are locked together. The count is exactly 5 for 30 rows, where `other-banks.md` had over 30 before. The 4 stood for two commits (`f9438bf7` to `8dc70a22`). The fifth request was not traced. |
| K44: pgledger's count | Still weaker | The runner demands at least the acknowledged transfers, and at most one more for each worker. An abandoned transfer that committed would hide a lost one, if the balances and entries agree. A count alone can't tell them apart. |
| K44: login thresholds | As strict as the promise needs | The assertions have the same form as before `e2de0ea0`. The constants, 35 ms a thread and 8 s, are those of `connections.md`. As before, the test compares with the constant and covers only the pacing. A whole login of over 12 s is a known issue. |
| K44: `check/waits.rs` excuses scans | As strict as the promise needs | Since `e1910be8`, a scan is excused only within a slow spell: for running on the slow node, or 150 ms for each of its own trips there. A scan that never needs that node, and any other request, gets nothing for the spell. |
| K44: `lacks_space` excuses 53100 after 0.9 s | As strict as the promise needs | `operations.md` promises 53100 with one store full and one away. A node gives a store 1 s (`OVERDUE`), which may begin just before the silence. The excuse still needs another store to be full, or to have been so within 2 s. |
| K44: the prepared probe outwaits DDL | As strict as the promise needs | Outwaiting made it stricter: since `e1910be8` a NOWAIT probe waits 400 ms, not 100, and clients' timeouts are at most 200. Behind DDL with no timeout it still passes without reaching the row, but no newcomer can reach it then. `recovery_forgets_prepared` is still hunted. |
| K44: `Lease` allows 500 ms | As strict as the promise needs, with the simulator | The outside checker alone would miss serving between 250 and 500 ms. But the simulator fails if a node with a sound clock is evicted while it serves, or answers a read afterwards. It hunts `no_lease_check`, `commit_without_lease` and `lease_counts_from_arrival`. |
| K45: `interleavings.rs` excuses skipping a DETACH's wait | Still weaker | `admissions.rs` excuses any missing wait of a statement that names `ledger`, once another client has sent a DETACH. It would miss an UPDATE or a locking read that passes into the detached partition. `lock-levels.txt` and `old-partitions.txt` demand the wait for one query and one INSERT. |
| K45: pgwire's `reruns` ignores digits | Still weaker | If a case draws from a sequence and its second run keeps its locks, `blur` drops every digit of the answer's rows, of `log` and of the sequences. It would miss a wrong balance or cursor row in that answer, or a wrong `lastval()`. The other tables are compared exactly. |
| K45: mailbox order across threads | Still weaker | `mailbox.rs` has no test, `bell.rs` only counts, and `switch.rs` checks order on one thread. They would miss mail that is lost or reordered only when threads post at once. As read, one mutex covers each whole post and take. |
| K45: `spill_batch_overtakes` is no longer hunted | As strict as the promise needs | `429c82a8` replaced it with `a_batch_is_held_back_only_by_an_earlier_one_with_its_keys`. That holds one batch, and demands that the next is not sent if it has the same key, and is sent otherwise. It was read, and not run with the guard removed. |
| K45: spill notes cover every key | Still weaker | The last rows now have no note by design, and `notes.rs` says that no answer depends on notes. But `spilling` only counts notes and writers, and no test of their ranges was found. It would miss a range that is too narrow, which leaves dead rows in evicted pages. |
| K45: `restore` and `accept-loss` with a short list | Still weaker | `operations.md` says that any of the stores will do, except for `init`. `lists_of_stores.rs` tries that with a node, `status`, `check`, `upgrade`, `backup` and `drain`. No such test of these two was found, so either could fail, or act on only the listed stores, unnoticed. |
| K45: `features.sql` is skipped without PostgreSQL 18 | Still weaker, on some machines | `scripts/test`, which CI runs, installs PostgreSQL 18 if micromamba is there. With neither, the test prints "DID NOT RUN" and passes, so it would miss any wrong answer in that script. |
| K42: the four campaigns that failed | not run again as they were | Their causes K1 and K15 are fixed, and K21 in part. `scripts/replay-regression` passes |
| K48: what was not audited | closed in part | [Rates near the peak, slow disks, demotion and fresh seeds](after-the-fixes.md). Not separate machines, delayed packets, real S3 or 3 TB |
