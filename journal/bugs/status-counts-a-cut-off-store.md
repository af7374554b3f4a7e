# The status counted a store that no node could reach

Area: stores. Kind: promise. Outcome: fixed.

`stores/status_counts_a_cut_off_store.py`, from the review of `69d893fa`. It said that a store could be lost, and stopping one took the cluster down.

**Cause.** It went by each store's own word.

**Fix.** Each node says which stores have owed it a reply for a second. The margin, for stores and for zones, is that of the node which is best off, and each cut is named.

Test: cluster `missing_stores::a_store_that_no_node_reaches_is_not_counted`. Cost: none.
