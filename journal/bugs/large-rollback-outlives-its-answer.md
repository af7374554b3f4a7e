# NOWAIT could fail just after a large transaction had rolled back

Area: large-transactions. Kind: promise. Outcome: fixed.

Newly found, by reading, as a sibling of `snapshots/lock_outlives_its_transaction.py`. A client hears of its rollback only when its locks
are free. But a transaction that spills also holds rows by way of its locker, its batches and the lock on its outcome.

**Fix.** It lets its batches land, and waits for those releases too.

A COMMIT that was cancelled while it waited for its batches still ended without either. It now ends as a rollback does.

**Tests.** The two with `is_answered_only_when` in their names, in `compute/txn/tests/spilling`. Their engine frees no lock
that is not waited for. Each of the three parts of the fix was taken out in turn, and a test failed. The cluster test
`generated_transactions` also asks for every row with SKIP LOCKED straight after each transaction, but that is a race.
