# SKIP LOCKED passed over the transaction's own rows

Area: large-transactions. Kind: wrong. Outcome: fixed.

Newly found, by reading. After some misses SKIP LOCKED asks which rows are free. A row whose batch was in flight was held by the locker, and
had no slot, so it seemed another's.

**Fix.** That question, and a scan of a queue, wait for the batches first.

**Test.** `a_transaction_does_not_skip_its_own_row_in_a_batch` in `compute/txn/tests/spilling`, which failed before the fix.
