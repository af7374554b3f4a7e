# LOCK TABLE waited without bound for a dead node that could not be evicted

Area: stalls. Kind: stop. Outcome: fixed.

A lead of the review of `69d893fa` (`stalls/lock_table_waits_for_a_dead_node.py`). While two stores' disks hung, it had no answer after 45 s.

**Cause.** Closing a table lock counted as a wait for a lock, though it also needs a word from every node.

**Fix.** It fails with 57P03 once its node has complained of a silent peer for 30 s, and no eviction has come. So does DDL that outwaits a table's users.

**Test.** `a_closer_waits_for_those_inside_but_not_for_ever_for_a_node_that_cannot_be_evicted`.

**Cost.** In such an outage it also fails if the silent node had already answered.

**Not covered.** Whoever wants a lock that the dead node's transaction holds still waits for it, until the eviction or a timeout.
