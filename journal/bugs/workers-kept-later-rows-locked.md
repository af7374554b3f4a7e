# Workers kept later rows locked after their pieces were taken back

Area: large-transactions. Kind: promise. Outcome: fixed.

`large-statements/workers_keep_later_rows_locked.py`, from the review of `69d893fa`: a large UPDATE and a payment deadlocked, though both went in key order.
`large-statements/large_writes_in_one_order_deadlock.py` has been right since, and has no test of its own.

**Cause.** A delegate locks rows ahead, and a spill made intents of those locks. An intent that writes nothing has no step. So no withdrawal could tell it from
a lock of the leader's own, and it stayed.

**Fix.** A delegate keeps a lock in memory until it has written the row. A piece that ends with such a lock left fails, and the leader does it.

**Test.** `a_write_that_waits_holds_no_later_row` in the cluster tests' `thresholds.rs`, which failed before the fix.

**Cost.** Up to 4 MiB more in each worker. A piece with a row that a concurrent write has made unfit is done again by the leader.
