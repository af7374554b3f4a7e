# A read by key returned a version that was never committed

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-transactions/dirty_read_of_large_transaction.py`: a reader saw a balance that a large transaction had set and then set again.

**Cause.** With no snapshot, the intent and the outcome were read at two moments. The writer could replace the one and write the other in
between. A glance and a KEY SHARE lock did the same.

**Fix.** An intent counts as its writer's last word only if it was fetched after the commit was known. Otherwise it is fetched again. A
glimpse takes the base.

**Tests.** `a_read_without_a_snapshot_sees_no_version_that_was_replaced` and `a_key_share_lock_sees_no_version_that_was_replaced` in
`compute/txn/tests/spilling`. Both failed before the fix.

With this bug put back, both the cluster test `generated_transactions` and `simulator --spills` failed (`bugs/spill-old-intent-new-
outcome.patch`). The first did so only once the last write was made part of the commit itself.

**Cost.** One more round trip, for a transaction's first such read between a large commit and its sweep.
