# A transaction waited for an id that it had discarded

Area: fast-paths. Kind: stop. Outcome: fixed.

The test of the core under faults found it, with `transaction_waits_for_its_own_discarded_id.py`: after a pause of 0.1 s, `pg_current_snapshot()` hung, and so did every `pg_xact_status`.

**Cause.** If a sweep has taken a fresh id for a rolled-back one, its transaction draws another. It kept the first one's lock, and the next sweep waited for that.

**Fix.** It gives the lock back.

**Test.** `a_transaction_keeps_no_lock_on_an_id_that_a_sweep_has_taken_from_it` in the catalog's `sequences.rs`, which fails without the fix.

**Cost.** None.
