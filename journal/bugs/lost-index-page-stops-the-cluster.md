# One lost leaf of an unread index stopped the cluster

Area: stalls. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/lost_index_page_stops_the_cluster.py`). An INSERT was acknowledged though its index leaf was damaged on all
three stores. Then the index could not be read, no log was trimmed, and no recovery ended.

**Cause.** A commit waived its claim on any leaf of an index that no one read. But the claim is also the only proof that the leaf can be had.

**Fix.** A shard waives claims only on leaves that have granted it one in this era, within the last 256 to 512 rounds. Any other commit makes its
claim, and fails alone.

**Test.** `an_entry_for_a_leaf_that_cannot_be_read_is_not_committed_and_holds_up_no_recovery`.

**Cost.** Entries that are scattered over a large index pay the claim's round trip again. Not measured.

**Not covered.** A leaf that is damaged on all stores after it was read, while it is cached or outlined, still takes writes. If its owner then dies,
the replay waits for it. That needs a place to keep such writes other than the logs.
