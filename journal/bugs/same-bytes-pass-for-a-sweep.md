# REPEATABLE READ took a write of the same bytes for a sweep

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-transactions/repeatable_read_overlooks_update.py`, `large-transactions/repeatable_read_misses_a_write.py`: two transactions that used
`SET n = n` as a mutex both committed, if a large transaction had touched the row.

**Cause.** Any later write counted as the sweep if the row looked the same.

**Fix.** A sweep signs every row that it leaves, and is known by that signature's timestamp (`spill/signatures.rs`). No bytes are compared.
Every lock under a fixed snapshot goes through this, so foreign keys and ON CONFLICT overlook sweeps too. Calling every sweep a change would
have been less code, but a waiter behind a rolled-back batch would then fail or not by a race.

**Tests.** `repeatable_read_notices_a_write_that_leaves_the_same_bytes` in `compute/txn/tests/spilling` failed before the fix.
`repeatable_read_overlooks_a_sweep` guards the other side.

**Cost.** A sweep writes two keys for each row where it wrote one. It runs in the background.
