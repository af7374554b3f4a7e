# A transaction got 54000 if it widened rows that it had locked before it spilled

Area: large-transactions. Kind: promise. Outcome: fixed.

Newly found, beside `wide_rows_do_not_spill`. `UPDATE t SET body = repeat('z', 300000)` on 250 narrow rows failed. So would a batch that
updates many rows after it has checked foreign keys against them.

**Cause.** A slot whose lock the transaction holds itself, and not its locker, stayed in memory for good, however much was written to it.

**Fix.** Once such writes outgrow the memory they are spilled like blind ones. The owner lets the batch pass its transaction's locks
(`Want::principal`), and those are given up when it has landed.

At first it did so for any excess, however small. With no memory at all, that restarted a waiter's wait in `scenarios/spilling/intents.txt`, so that either side of a deadlock could be the younger, and the
script failed once. A KiB now always stays.

**Tests.** `rows_that_were_locked_before_the_first_spill_may_grow_to_any_size` in `compute/txn/tests/spilling`, and the last statement of
the cluster test `wide_rows`.

**Cost.** Each lock's message has one more byte.
