# A copy's stores took their original's addresses

Area: operations. Kind: stop. Outcome: fixed.

A tester found two cases beside [an earlier fix](replaced-stores-never-started-elsewhere.md). With gaps in the ids, a copy's stores exited as twins while the original ran.
With a list out of order, a copy's empty store enlisted in the original, which stayed down once the copy was thrown away.

**Cause.** A displaced store first took a place in `--stores` for an id, and sought its peers in the whole list only if that guess failed at once. Before that, or if it failed later, the store fell back on its disk's addresses.

**Fix.** A displaced store whose list has room for all members seeks them there from the start.

**Wrong guess.** That this was all: both scripts still failed, since a store that does not yet serve has a book of its own. There, a twin now counts only if one of the stores that answer is its peer.
And while a listed store is displaced, an empty one enlists at no address that only the map has.

**Cost.** A new store whose list lacks the leader waits until a listed store that has moved is in the map.

**Tests.** `new_addresses::a_copy_of_stores_whose_ids_have_gaps_runs_beside_its_original` and `a_store_with_a_list_out_of_order_passes_on_no_address_from_its_disk`.
