# A second import skipped every table, and reported success

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`: `moving/second_import_skips_the_tables.py`, `moving/repeated_cutover_locks_the_bank_out.py`.
After Ctrl-C or a trial, a run with `--skip-unsupported` copied nothing and said that the checksums matched. After a cutover, the same command began a new import into the live database, and locked its clients out.

**Cause.** The rehearsal took every error for "unsupported", and such tables were left out of the verdict. A finished cutover left no trace.

**Fix.** An object that exists stops the import whatever the flags, and tables are also looked for by name. Nor does it count as unsupported if the target is full, damaged or read-only, or denies the right to create a table.
The verdict names the tables that were left out. A cutover leaves its name on both databases, so a second run says that it is done, and a run to another target is refused.

**Test.** `cluster/import_proofs.rs::what_the_target_has_already_is_never_skipped_as_unsupported`, `cluster/import_proofs.rs::a_table_that_was_left_out_is_named_in_the_verdict`, `cluster/import_proofs.rs::a_second_cutover_changes_nothing`.

**Cost.** A schema or a function can no longer be made on the target beforehand, to be skipped. A plain import that was stopped must begin again in an empty database.
