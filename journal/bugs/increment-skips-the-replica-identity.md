# An increment through a partitioned table needed no replica identity

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa` (`feed/increment_skips_the_replica_identity.py`). It committed, and stopped the subscriber.

**Cause.** The shortcut for increments passed `TableWriter` by, which made the check.

**Fix.** No shortcut is planned for a table or partition that may not be updated.

**Test.** `an_increment_of_a_partition_needs_a_replica_identity` in `cluster/feed/losses.rs`.

**Cost.** None.
