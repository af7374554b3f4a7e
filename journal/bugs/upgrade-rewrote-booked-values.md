# An upgrade rewrote booked values, or closed their table

Area: statements. Kind: loss. Outcome: fixed.

Found by a test of the upgrade from `69d893fa`: `upgrade_rewrites_booked_fees.py`, `upgrade_closes_a_table_for_its_search_path.py`
and `databases_settings_break_the_upgrade.py`. A stored fee of 1.00 became 2.00, since its function had been replaced. Where the function failed, every query got 55000.

**Cause.** [A fix for stale indexes](upgrade-leaves-a-function-index-stale.md) guessed from a function's words that its answers had changed, and computed generated
columns again, with today's body and without the clients' settings.

**Fix.** A guess now leads only to the rebuild of an index, with its owner's `search_path`, time zone and styles. Generated columns and partitions stay as they were written,
as in PostgreSQL when a function changes, and `tidepool check` names a row that now belongs in another partition. If the rebuild fails for any reason but
duplicates, as when the owner lacks EXECUTE, queries pass over the index and the check names it, but writes go on.

**Test.** `its_indexes_on_calls_that_have_changed_are_rebuilt_and_its_rows_are_kept`, in `cluster/last_release.rs`. It used to demand the rewritten value.

**Cost.** Where the answers did change, a query may miss a row until it is moved to its partition, and an index that could not be rebuilt may take a duplicate until REINDEX.
