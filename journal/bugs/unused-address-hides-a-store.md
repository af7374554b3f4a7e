# An address in `--stores` where no store ran hid the store of that position

Area: stores. Kind: stop. Outcome: fixed.

`stores/unused_address_hides_a_store.py`, from the review of `69d893fa`. The cluster was down with every process running, or a store that had moved never became ready.

**Cause.** A listed address that the map lacks went by its position, for good. That keeps a cluster on copied disks from calling the original, so the map's address can't simply be tried.

**Fix.** Once such an address has failed, the store at the map's address is asked for its status. It is taken if its own map has a listed store at the address which that one claims, as an original's has not. Otherwise nothing of its answer is used.

Test: cluster `lists_of_stores::a_store_is_found_at_its_new_address_by_those_who_list_the_old_one`. Cost: a listed proxy that has never answered is bypassed until it does.
