# `go-back` succeeded with other rows after a migration

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`: `moving/way_back_diverges_after_a_schema_change.py`, `moving/go_back_after_a_migration.py`, `moving/dropping_a_column_ends_the_way_back.py`.
After the manual's steps, a payment was 100 times too small, loaded rows were missing, or the subscription stopped. Where a difference was noticed, both sides stayed closed.

**Cause.** The manual had one order for all changes. Only tables under 64 MB were compared, and only for a second. PostgreSQL's worker was read-only like its database, so it could not draw from a sequence.

**Fix.** `go-back` [compares every table in full](../proving-a-move.md), and opens tidepool again if it fails. The subscription has an owner that is not read-only. The manual has an order for each kind of change, and
says how to mend a table that differs or a subscription that has stopped. The tests read the steps from the manual.

The case `dropped_column` of the first script still fails. It drops a column on PostgreSQL first, which the manual no longer says, and expects PostgreSQL to apply a row that has that column. The third test makes the
same mistake, and requires that `go-back` refuses with tidepool open, that the manual's remedy works, and that all rows are then equal. The first requires that the manual's order works under payments.

**Test.** `cluster/way_back.rs::the_manuals_schema_changes_work_between_payments`, `cluster/way_back.rs::a_large_table_that_differs_stops_the_return_until_it_is_copied_again`, `cluster/way_back.rs::columns_that_postgresql_got_or_lost_too_early_do_not_end_the_way_back`, `cluster/way_back.rs::unlogged_rows_are_left_behind_only_with_consent`.

**Cost.** The pause of a return lasts as long as reading all tables, unless `--skip-comparison` names them. PostgreSQL has one more superuser, without a password, while it follows.
