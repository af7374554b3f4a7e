# An upgrade kept everyone out while it waited for a prepared transaction

Area: hangs. Kind: stop. Outcome: fixed.

Found by a test of the upgrade from `69d893fa`: `prepared_transaction_locks_everyone_out_after_an_upgrade.py`. No one could log in to send COMMIT PREPARED.

**Cause.** Each login waited for the lock of a table that was to be upgraded.

**Fix.** Steps wait only for each other, on a lock of their own. One whose table is in use is left for the next login (`ddl/src/upgrade.rs`).

**Test.** `its_indexes_on_calls_that_have_changed_are_rebuilt_and_its_rows_are_kept`, in `cluster/last_release.rs`.

**Cost.** While such a table is held, each login takes 50 ms longer and gets a warning, and a unique index that awaits its rebuild refuses new keys.
