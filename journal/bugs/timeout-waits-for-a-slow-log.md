# A timeout did not end a spill's or a slot's wait for the log

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/timeout_waits_for_a_slow_log_outside_a_commit.py`). A timeout of 1 s took 8 to 10 s.

**Cause.** A rollback waited for its batches whatever happened, and only an errand's reads watched the interrupt.

**Fix.** After a cancellation, batches get 2 s to land, and then the transaction fails. Every request of an errand is cancelled with its statement,
its commit too. So sequences are covered as well as slots.

**Test.** `a_timeout_ends_every_wait_for_the_log_and_a_lock_timeout_none`.

**Cost.** A transaction whose batches take longer can't go back to a savepoint.
