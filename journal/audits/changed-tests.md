# Tests that were changed with the fixes

A test that fails may be replaced only by one as strict. This is a reading, by someone who wrote none of them, of every change to a test,
harness or expectation that `01ec486` had. Changes that only add cases or follow a signature are left out.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `schema.rs`: DDL in the middle of a COPY, twice | Yes. It needed the DDL to end before the COPY, where PostgreSQL waits. | Yes. It demands the wait, and then the same constraint and rows. |
| `schema.rs`: two index builds say CONCURRENTLY | Yes. `an_index_build_outlives_another_node` needed others to see a plain build's index before its commit. | Yes. Both still test the online build, with the same load and limits. `shortcuts.rs` kills a node under a plain one, at a fixed point. |
| `interleavings.rs`: `is_admitted` | Too lax: it passed every wait and every 40001. | Stricter. Each admission quotes the documents. It has more kinds of statement, so seeds take other courses. |
| `clients.rs`: the ledger's amount is plain `numeric` | The example was: it rounded. | It no longer saw `\d` print a type's modifier. **Restored**, on the balance. |
| `upgrades.rs`: formats 8 and 9 | Renumbered. | The same. |
| Simulator: a store that is short of space votes | Yes. A real one does, and `Status::is_ready` always said so. | Yes. Only the new trial makes a simulated disk short, and there the votes let more be demanded. |
| Simulator: followers relay renewals | It left out what real followers did. | The checkers and their patience are unchanged. A node that is cut from the leader alone now keeps its lease, so old seeds take other courses. The planted `no-fence` has a new seed. |
| Simulator: trials, and `has_left` | `has_left` follows the real engine. | Stricter. Trials come after the old rounds and have random numbers of their own. |
| The stores' `fuzz.rs` and `overtaking.rs` | The header has grown, and calls have a field more. | The same. It forges only new headers; `format_3.rs` reads old ones. |
| `MemoryEngine`: a reserved tree may be read at another's snapshot | Yes. `Errand::read` is documented to do that. | Yes for tables, and the snapshot must still be held by someone. |
| `MemoryEngine::requests` leaves out `LetGo` | No. | The limits on round trips did not count the one that letting go now takes. **Restored**: it is counted, and each wrong guess in `increments.sql` and pgwire's `extended.rs` shows one more. No more wrong guesses are allowed than before. |
| `unspecified.txt` | Too lax: a pattern excused any answer. | Stricter in form: a rule that checks nothing must name its lines. The lines were not replayed for this reading. |
| The SQL fuzzer excuses no XX000 | Too lax. | Stricter. |
| `literals.rs` and `parse.rs` | One case got a FROM, and there are more depths. | Yes. |
| Recordings | Those of messages were made anew, with the format. | Those of stored forms (`catalog`, `expressions`, `log`, `pages`, `store-journal`, `values`) gained a heading and kept every byte. |

Two later changes were read by another reader, who wrote neither:

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A scenario's `a&` also asks the server whether it waits | Yes. It took a slow statement for one that waits. | Stricter. The 150 ms of silence are still demanded. |
| The audit promotes without `--from` if that is refused | It did not know the refusal, which is new and documented. | Yes. Only that message passes, only if the archive has a later folder, and the books are checked as before. |

The changes since `26ad91b` were each read by someone who did not write them:

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `archives.rs`: large definitions also `appear_at_once` | No. | Stricter. The load and the last check are the same, and it also looks while the restore runs. |
| `archives.rs`: adding stores is a helper | No, but it passed on a stale list of members. | The same steps. A second test goes on to restart the nodes. |
| The audit gains `peak`, `drill` and a second network | No. | The same. The old sizes keep their faults, seeds, cache and limits, and the checker only gains rules. |
| `last_release.rs`: the marker and the oldest format | Renumbered. | The same. |
| The slow queue in `seeds.rs`: its first four seeds must now pass, and twice the clients are expected to fail | No, but the bug has become rare in that shape: 1 run in 99. | Stricter. The limits are the same, and the bug stays a known issue. The expected failure may be any of liveness. |
| The audit's clients may run under settings | No. | The same by default. A timeout's error is excused only on a connection that has set that timeout. |
| Simulator: 53100 is also right with one store full and another crashed | It did not know that refusal, which is new and documented. | Yes. Only in a storm, in one group, and until that store serves: there is no quorum with space then. A cut or a pause excuses nothing. |
| `plans.sql`: an UPDATE of 150 rows takes 5 requests, not 4 | No. It is the recorded cost of locking wide rows in runs. | Yes. The number is still exact. |
| `importing.rs` and `snapshots.rs`: more objects and rights in three setups | No. | Stricter. |
| `MemoryEngine` lets waiters try again in the order in which they asked | Yes. It could swap two waiters, which a cluster does not, and so hang a scenario. | Yes. No limit or timing has changed, and a waiter yields only once each time that it is woken. |
| `locks.sql`: two pairs of answers change places | It recorded that engine's old order. | Yes. The two clients want different keys, and their waits and answers are the same. |
| The planted `commit-without-lease` and `key-share-ignores-writers` | They were cut anew, for code that had moved. | They remove the same checks. |
| The drills `failing-disks` and `status-and-alerts` | One held two faults, and the other could not read labels. | Yes. `passing-read-errors` has the same fault, on all stores, for the same 4 s. |
| The drill `waits-are-bounded` lets a commit wait 10 s | No: the guarantees promised more. | Not by itself. So that case is [a known issue](../../journal/bugs/timeout-does-not-end-a-commit.md), with a test that is expected to fail. |
| `a_cancel_ends_a_query_string_of_savepoints` sends a cancel request | Yes. Its first form looked in a view that the tests' server lacks, and cancelled nothing. | Yes, with the same statements and wait. |

**One script of the outside review is wrong**, as [the journal](../../journal/bugs/import-is-stuck-on-what-the-source-allowed.md) says:
`moving/import_is_stuck_on_what_the_source_allowed.py` asks its source a question on a connection that the cutover must end, and gets
57P01. Nothing writes to the source after its changes, so asking before the cutover is as strict. So corrected, all four cases show their
bug on `01ec486` and are right now. No other file of the journal calls a script wrong.

The changes since `0f2cabe1` were read by someone who wrote none of them, but for the last three lines:

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `format_3.rs`: the expected failure is two tests | It asked for what can't be told. | Yes, for a refusal, which replaces the answer. The forged batch is the same, but now lies in a reused file, where alone it can. One that ended exactly with its file would still pass for real, as the rule says. |
| `last_release.rs`: old indexes | No, but the upgrade now rebuilds them. | No. It no longer tried REINDEX by hand, which is **restored**. Nor does it see the ICU index distrusted, and no client can: the first connection rebuilds it, and that archive can't be followed. Its rebuild shows that it is found doubtful. |
| `last_release.rs`: three releases, and formats above 9 | Renumbered. | Stricter. |
| `before.sql`: `upper(tags[1])` for `tags::text` | It could not make a later fixture. | Yes. The fixture of `01ec486` was not made again, and keeps the old column and its answers. |
| `cursors_keep_what_functions_returned` is `kept_memory.rs` | No. | No: that checks what is counted, and not the process. **Restored** in `shortages.rs`, with the script's query, limit and 1,000 cursors. |
| `clone_hides_the_last_segment` | No. | Stricter. Both the backup and the restore must refuse, and the original must keep its place. |
| `old_disk_that_no_one_can_tell` is a test in `old_disks.rs` | It asked for what takes a witness. | No, on purpose: it now expects the loss, which is the stated limit of promise 6. It adds that one bad disk loses nothing. |
| `oddities_are_not_followed` | It wanted three answers that are worse than ours. | Those three now expect ours, exactly, and are in `compatibility.md`. The fourth expects PostgreSQL's. |
| `details_of_definitions_differ`, `statement_timestamp_advances…`, `index_of_a_function…`, `old_rows_keep_old_answers` | No. | Stricter. Each case is there. The last could pass by naming the table, and now needs the new answers. |
| `object_ids.rs` | No. | Stricter. It demands the exact ids. |
| `meanings.rs`: a temporary object that lost its ground | It expected the defect. | No test was left of the 55000. **Restored**, for a view that can't be mended yet. |
| `importing.rs`: `--skip-unsupported` for odd tables | No. Its source has a setting that is now refused. | Yes. The table, the count and the function that it compares would fail if they were left out. |
| `importing.rs`: GRANT CONNECT before the cutover | No. The target is now closed until then. | Yes. The later refusals don't come of that, since the clerk gets in with no grant. |
| The tests' PostgreSQL has `LC_ALL=C.UTF-8` | It took the caller's locale. | The same, and now repeatable. |
| `moving.rs`: a second key in an ORDER BY | Yes. Ties had no order. | Yes. The same rows are compared. |
| `payday.rs` goes through `benchmarks/run` | No. | Yes. The same styles, clients and counts. The runner compares stored with acknowledged transfers, and `workload audit` has the other checks, and one more. |
| The bank's audit: a FATAL other than 57P01 means "did not commit" | Too lax. | Stricter, and safe: it can only accuse the system. Of the rest of the port, only [its list](../one-auditor.md) was read. |
| `upgrades.rs`, `refusals.txt` (SJIS for LATIN1), `inputs.rs` | Renumbered, now supported, and one case more. | The same. |
| Recordings of stored forms | | `catalog.txt` has one label changed, and every byte kept. |
| Simulator: `TurnedAway` is right after any deletion in its tree | Too lax: nearly every run has one. | Now only after a deletion since the wait began. The first seeds of all four modes pass so. |
| `vanishing.rs`: a killed client no longer loses its locks in the middle of a statement | Yes. [PostgreSQL finishes that statement](../bugs/exited-client-loses-its-statement.md). | It is replaced by the opposite. **This has had no second reader.** |
| `survivors.rs`: a third mark | No. | One case more. |
| `reruns.rs`, and pgwire's `reruns`: a rewrite for CREATE INDEX, and LOCK for LOCK IN SHARE MODE | They needed a reader to wait for those, which it no longer does. | The same waits, new trees and answers. **This has had no second reader.** |

These had never been seen to fail, so each fix was taken out:

| Taken out | Fails |
|---|---|
| The refusal of files of format 3; or its exceptions | `they_are_refused_if…`; `they_are_opened_if…` |
| Full stores take a backup's note | `a_cluster_is_not_taken_for_a_clone_because_its_disks_were_full` |
| Converting a client's messages; its rows; COPY's lines | `a_client_speaks_its_own_encoding`, for the first two; `copy_reads_and_writes…` |
| COPY's hints | `an_error_names_the_likely_fault_of_a_file`, `a_header_may_follow_a_byte_order_mark` |
