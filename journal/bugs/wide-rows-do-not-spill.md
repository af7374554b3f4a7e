# An UPDATE of many wide rows got 54000

Area: large-transactions. Kind: promise. Outcome: fixed.

`large-transactions/wide_rows_do_not_spill.py`, `large-transactions/update_of_many_wide_rows_fails.py`: UPDATE, DELETE and INSERT ... SELECT
failed from about 60 KB a row.

**Cause.** Rows were locked and made ahead in batches that were bounded by count. A batch of locks becomes one commit.

**Fix.** Only a lock tells how wide its row is, so a transaction keeps the first 4 MiB of what it locked ahead and gives back the rest. The
statement then asks for fewer. An INSERT makes at most 1 MiB of rows ahead.

That alone did not help: the slots of the locks that were given back stayed, and slots from before the first spill never spilled. Now those that stand for
nothing do.

**Test.** `wide_rows::a_statement_may_write_any_number_of_wide_rows` among the cluster tests. A list of keys is bounded in the same way
(`a_list_of_wide_rows_is_not_locked_all_at_once` in `compute/txn/tests/spilling`). Both failed before the fix.

**Cost.** The first batch of wide rows is fetched twice, and is in memory whole for a moment.
