# Stores that were restarted on full disks never served again

Area: stores. Kind: stop. Outcome: fixed.

Newly found, as a sibling of `stores/full_disks_recovery.py`. After a power cut on full disks, or the restart of two stores in turn, the cluster stayed down, so no table could be
dropped. Two things were wrong.

- A boot copied nothing once half of the reserve was gone, and saving the last changes alone may spend that half. It may now use all but a sixteenth.
- A sweep asked for the dropped trees last. A full store that had missed a DROP, and had no room for what came first, never heard of it and stayed full for good, whether it
  had been restarted or not. Such a store now asks for them first too, and a boot that finds no room begins its sweep again.

Tests: `stores_that_have_spent_most_of_their_reserves_can_boot` and `a_full_store_that_has_missed_a_drop_hears_of_it`, in the stores' `space.rs`. Both were seen to fail.
[One case is left](full-stores-lack-more-than-their-reserves.md).
