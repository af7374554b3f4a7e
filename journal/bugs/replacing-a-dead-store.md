# A store that was to replace a dead one exited, or was said to have its share too soon

Area: stores. Kind: promise. Outcome: fixed.

`stores/new_store_exits_beside_a_dead_one.py` and `stores/add_stores_returns_too_soon.py`, from the review of `69d893fa`. With the shipped unit it exited at each start. And `add-stores` returned while it had no page.

**Cause.** A store on a wildcard took its own route for its address only if every listed store answered. `add-stores` took three quiet seconds for the end, and the planner waits 15 for a silent store.

**Fix.** One answer from a founded cluster is enough. `add-stores` asks the leader whether any move is to come, fails if a listed store has got no pages by then, and counts only stores that have some.

Test: cluster `missing_stores::a_new_store_on_a_wildcard_joins_beside_a_dead_one_and_has_pages_when_that_is_said`. Cost: such a store looks for itself for 10 s first.
