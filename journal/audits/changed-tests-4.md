# Changed tests: the fourth reading

Every change from `0724d482` to `52fc31b1` to a test, checker, script or promise that existed. The reader was a model that wrote none of the changes. Nothing was run for it.
Changes that only add cases or follow a signature are left out. [The third list](changed-tests-3.md) has the earlier ones.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `wide_rows.rs`: a peak under 450 MiB, rows of 12 MB, and the outcome of a waiter | It checked less than the review's scripts. | Stricter. |
| `full_disks.rs`: the commits also come in turn | No. | Stricter. The old case has the same sizes and assertions. |
| `late_evidence.rs`: a second case, expected to fail | No. | Yes. The old one keeps its 70 ms, and the new one must fail with its own message. |
| `last_release.rs`: the marker is 7, and is waited for; a clone is refused after a restart too | The format rose. | Stricter in looking at all three stores and for the old marker. **Laxer** in time: 120 s, not at once, so it does not show that the marker precedes a new record. |
| `interleavings/admissions.rs`: fewer locks are not admitted with `increments = locked`; one admission is gone | It excused too much. | Stricter. The README's known issues now count as admissions, for three sentences that the manual had. |
| `lock_ends.rs`: waits until the pause has taken hold | Yes. A node that still ran could rightly answer. | Yes, with the same 1,200 ms. The wait comes out of those, so if it took them all, the test would pass and show nothing. |
| Simulator `--steady`: pages of 8 KB, after seeds 8 and 20 failed with 256 bytes | Probably: no node has such pages. But only one seed was traced, and neither was run without faults. | **Laxer** than its draft, which never landed. Accepted: the 80% stands, and four seeds catch the planted convoy. CI runs seeds 0 to 7, so neither of the two. |
| `scripts/audit peak`: two more calm spells, DDL, 230 s for 200 | It missed a lasting collapse. | Stricter, with the same faults in the same order. No rate is demanded after the last five, and faults for which no time is left are still only mentioned. |
| The campaign gives `--accept-loss` only when `promote` asks for it | It consented blindly. | Stricter. It does not check that the request was justified. |
| `guarantees.md`: a wait for a silent node's word on a table lock ends after 30 s | It had no such bound. | Stricter. |
| `guarantees.md`: a late node stops the cluster, "unless the old disk's store has handed over every slice" | It promised what the code does not do. | **Weaker,** and no fix. It stays an open bug, with a test that is expected to fail. No fix was built. |
| `connections.md`: a reader is never failed "for that"; the README has 40001 for a recovery | They disagreed with the rest of the manual. | **Weaker** in words. No test was loosened for it. |
| `connections.md`: four differences in locks became known issues | They had weakened promises. | Stricter. |
| Known issues: more cases in `upgrade_leaves_old_definitions`, `accept_loss_undoes_a_migration`, `paused_machine_serves_stale_reads` and two of `statements/` | No. | Yes. But one case that shows its bug satisfies the runner, so the others and the controls are not enforced. |
| `materialized_view_fails_the_import_at_its_end`, `needless_errors_around_a_migration`: the fixed cases left | No. | Yes. `import_chores.rs` and `upsert-after-reindex.txt` have them. |
| `audit_logs_a_password_that_is_not_called_one`: the control uses a table | No. | **Laxer** by one case. `passwords.rs` has `SET app.password`, but not `set_config('app.password', ...)`. |
| `waiter_runs_as_if_it_came_later`: the crowd moved to `chains.rs` | It is fixed. | The same eight clients and four rounds, but **on one node, not two**. |
| `waiters_snapshot_moves_after_a_grant` is gone | It is fixed. | Stricter for a GRANT. **Laxer:** its case of a node's death has no successor. |
| `lock_table_waits_for_a_dead_node` is gone | It is fixed. | **Laxer.** A scenario shows the bound with a patience of 500 ms. Nothing shows the 30 s, or real processes with disks that hang. |
| `logins_queue_behind_an_upgrades_step` is gone | It is fixed. | It catches the old second for each login, with 150 logins in 120 s. **Laxer** for the operator, who had 10 s beside 20, and now comes after the pool. |
| Eight other scripts of fixed bugs are gone | They are fixed. | Each has a new test or scenario of its subject. |
| The review's `way_out_stops_at_role_postgres.py`, and `ways_out.rs` | It has a copy of the old manual's line, and says to change that with the manual. | Stricter. The test runs the manual's own lines, and checks the owner, rows and grants, not only exit codes. It makes the role by hand, not by an import. |
| The review's `way_back_diverges_after_a_schema_change.py`, and four tests of `way_back.rs` | In `dropped_column`, which follows the old manual's order. Its own demand is equal data or a refusal. | Yes for data: all four mistakes are made, and whole tables or sums are compared. **Laxer** in that this one may stop the subscription, until the manual's remedy is applied. |

## New tests that depend on timing

- `gaps::the_archive_outlasts_an_outage_that_is_longer_than_a_hold` connects to node 0 just once after the outage. The archive's progress does not show that this node is back.
- `a_cancel_ends_a_query_string_of_settings` fails if its 12,000 SETs end before the cancel arrives. Only their slowness in a shortage prevents that.
- `a_table_that_is_dropped_after_its_copy_does_not_stop_the_import` passes, and shows nothing, if the import ends before the DROP.
- `a_key_share_finds_all_commits_of_its_snapshot` does not count its checks, so a starved reader could make few or none.
- The audit's 90% compares spells of a few seconds, and needs quiet cores. CI does not run it.

No new test is without a check. One admission of `admissions.rs`, on a foreign key's parent under the same key, quotes words that no document has. So it excuses nothing, as before.

## Mended after this reading

The crowd is on two nodes, `kept_locks.rs` has the case of a node's death, `passwords.rs` has `set_config`, and CI runs seeds 0 to 20 of `--steady`.
The outage's test waits for its node, the cancel's test has four times as long, and the key share's makes a check in each round. The deleted scripts on LOCK TABLE and on the pool's logins were run once more, and were right.
The exception has left `guarantees.md` again, and is a known issue. The other laxer points stand.
