# ON CONFLICT took a partition's deferrable key as an arbiter

Area: large-transactions. Kind: wrong. Outcome: fixed.

The cross of large statements found it, in `insert that skips conflicts / ranges / deferred key of a partition`. The statement succeeded or gave 23505, where PostgreSQL gives 55000.

**Cause.** Only the named table was asked for such keys, and for exclusion constraints. A partition's own were listed by other code.

**Fix.** `all_arbiters` serves both.

**Test.** The end of `partitions.sql` in the differential scripts.

**Cost.** An ON CONFLICT that names no key gets 0A000 for a partition with an exclusion constraint, as it does for a plain table.
