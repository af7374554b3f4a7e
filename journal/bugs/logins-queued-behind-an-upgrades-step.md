# After an upgrade, each login in turn waited a second for a prepared transaction

Area: stalls. Kind: stop. Outcome: fixed.

An independent test of upgrades found it (`stalls/logins_queue_behind_an_upgrades_step.py`). A pool's logins kept out the one that would finish the transaction.

**Cause.** Logins take turns at an upgrade's steps, and each had a fresh second for the lock that an index's function needed.

**Fix.** A node notes when a step last gave up. A login that was already queued then leaves that step for a later one.

**Test.** `logins_that_queue_for_a_blocked_step_do_not_each_wait_for_its_lock`.

**Cost.** None. A login can still wait a second for each node and each blocked step.
