# An open transaction counted as ended after ROLLBACK TO, and could not commit

Area: snapshots. Kind: promise. Outcome: fixed.

Shown by `snapshots/transaction_id_lost_to_a_savepoint.py`. The lock on the id's mark was given up with the savepoint, so a sweep took the
id for one that had rolled back. That lock is now kept to the end (`Transaction::keep_lock`).

Test: `cluster/snapshots.rs::a_transaction_id_outlives_the_savepoint_that_it_was_taken_after`.
