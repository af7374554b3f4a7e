# One transaction that incremented many wide rows ended all slots

Area: moving. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`feed/increments_of_many_wide_rows_end_all_slots.py`). 4,600 rows of 500 kB were enough.

**Cause.** Increments don't spill, and the capture read all rows of a commit into memory.

**Fix.** A followed row of over 4 kB is locked and logged by its writer, which then spills.

**Test.** `only_narrow_rows_of_a_followed_table_are_incremented_without_a_lock` in `cluster/feed/bounds.rs`.

**Cost.** That of [recording events](../recorded-events.md).
