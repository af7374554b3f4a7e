# A deferred unique check came before the trigger that mends it

Area: statements. Kind: promise. Outcome: fixed.

Found by a test of the write path: the `unique` cases of `deferred_check_comes_before_the_trigger_that_mends_it.py`. A valid transaction got 23505.

**Cause.** A check is queued also for a key that was free. In [one queue](set-constraints-reorders-deferred-work.md) it met a later row's duplicate too early.

**Fix.** A key is checked where it was last taken. No check is dropped.

**Cost.** If the key was not free the first time either, a trigger in between may mend it, where PostgreSQL refuses.

That fix [has been replaced](deferred-check-knows-no-row.md).

**Test.** `pgwire/tests/scenarios/alone/order-of-deferred-work.txt`.
