# pg_locks showed a transaction's advisory lock after it had gone

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found. It was shown after ROLLBACK TO, and after a COMMIT that other statements followed at once. The lock itself was free.

**Cause.** The list was cleared only when the session came to rest.

**Fix.** It follows the transaction and its savepoints.

**Test.** `a_transactions_advisory_lock_is_shown_no_longer_than_it_is_held` in `cluster/snapshots.rs`.
