# A store that had moved was never called once it had lost its disk

Area: operations. Kind: stop. Outcome: fixed.

A tester moved a store, left the others their old list, cut the power and emptied that store. The cluster stayed down.

**Cause.** The others took the map's address in place of the listed one only if the store there showed, by its map, that it was not an original's. An empty store gets a map only once it is called.

**Fix.** An empty store tells the addresses that it has been told for its peers, and those serve as the same proof.

Test: cluster `a_store_that_has_moved_is_found_after_a_power_cut_that_cost_its_disk`. It costs nothing.
