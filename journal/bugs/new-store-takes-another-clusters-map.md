# A new store with `--cluster` took another cluster's map

Area: stores. Kind: stop. Outcome: fixed.

A tester gave a dead store's machine an empty disk, and added it to a second cluster with the same secret. The first was still calling that address. The store took its map, and served neither.

**Cause.** Stores named no cluster when they called each other, and an empty lane followed the first map that it heard.

**Fix.** Every greeting names the caller's cluster. An empty lane or control plane takes nothing from another, and a foreign voter may only ask for the record ([why](../one-cluster.md)).

Tests: cluster `a_new_store_refuses_the_cluster_that_still_calls_its_address`, and the store's `an_empty_disk_takes_only_the_map_of_the_cluster_that_it_is_tied_to`. Cost: none.
