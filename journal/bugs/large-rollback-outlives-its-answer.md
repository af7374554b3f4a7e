# NOWAIT could fail just after a large transaction had rolled back

Area: large-transactions. Kind: promise. Outcome: fixed.

Newly found, by reading, as a sibling of `snapshots/lock_outlives_its_transaction.py`. A client hears of its rollback only when its locks
are free. But a transaction that spills also holds rows by way of its locker, its batches and the lock on its outcome.

**Fix.** It lets its batches land, and waits for those releases too.

**Test.** The cluster test `generated_transactions` asks for every row with SKIP LOCKED straight after each transaction. That is a race, and
it was not seen to fail without the fix.
