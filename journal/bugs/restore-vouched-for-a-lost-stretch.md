# `restore --at` vouched for a moment that a failover had lost

Area: backups. Kind: wrong. Outcome: fixed.

Found by a tester. It printed the wanted time, with the rows of the last segment before the loss.

**Cause.** A stretch without rows in the log passed for one without commits.

**Fix.** No stretch across a takeover counts as still, unless its term's handover comes just before.

**Test.** `failovers::a_moment_that_a_failover_lost_is_not_restored`.

**Cost.** None.
