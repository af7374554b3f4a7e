# A full store could not be relieved, removed or healed away

Area: stores. Kind: promise. Outcome: fixed.

`stores/rebalancing_pins_a_full_store.py` and `stores/store_that_cannot_catch_up_is_never_healed.py`, from the review of `69d893fa`. `remove-store` never returned, or slices stayed on two copies though others had room.

**Cause.** A slice has one move at a time, and a move of another seat waited for the full holder. That held up the removal of a sound store too. And only a store that served, or was silent, could lose a seat.

**Fix.** A move for balance is neither begun nor kept beside a full holder. Any other gives way to a move of that holder's seat. A holder that is full and does not serve counts as dead.

Test: three in the store's `healing`, about a full store and one that is too small. Cost: a disk that is full for a moment during a removal may lose more seats than it had to.
