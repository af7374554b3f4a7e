# `remove-store` took a zone's last working store

Area: stores. Kind: promise. Outcome: fixed.

`stores/removal_counts_a_dead_stores_zone.py`, from the review of `69d893fa`. Every slice then had two copies in one zone.

**Cause.** The zones of dead stores were counted, and room in any zone would do.

**Fix.** Only stores that are well count, and a slice that is in three zones must be able to stay so.

Test: the store's `healing::a_zone_is_not_left_to_a_store_that_is_dead_or_has_no_room`. Cost: none.
