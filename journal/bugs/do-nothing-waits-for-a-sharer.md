# Above READ COMMITTED, ON CONFLICT DO NOTHING waited for a holder of FOR SHARE

Area: snapshots. Kind: promise. Outcome: fixed.

Newly found, by random transactions beside PostgreSQL, which does not wait.

**Cause.** To learn whether the row had changed since the snapshot, it took an update's lock on a key that was taken.

**Fix.** It takes `KeyShare`, as it already did for other unique keys. That still waits for FOR UPDATE, as `connections.md` says.

**Test.** The end of `together/weaker-locks.txt`.
