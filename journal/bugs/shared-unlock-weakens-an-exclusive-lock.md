# Unlocking a shared advisory lock weakened the session's exclusive one

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found, as a sibling of `advisory_lock_is_not_given_back`. After `pg_advisory_lock_shared(1)`, `pg_advisory_lock(1)` and
`pg_advisory_unlock_shared(1)`, another session got the shared lock, though the first still held the exclusive one. `pg_advisory_unlock_all` did
the same to a transaction's exclusive lock.

**Cause.** The release went through `unlock_unused`, which takes it that the last lock asked for is the one given back.

**Fix.** The session's own counts decide whether the key is kept, weakened or unlocked.

**Test.** `together/advisory-modes.txt`.
