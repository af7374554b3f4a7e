# Increments of a wide row exhausted one node after another

Area: moving. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`feed/increments_of_a_wide_row_exhaust_every_node.py`). A counter in a row of 1 MB took the capturing node past 2.5 GB, and then the next.

**Cause.** Each increment takes a few bytes of a log, and a whole row of the stream. Nothing slowed the writers.

**Fix.** A followed row of over 4 kB is locked and logged by its writer. The capture also stores as soon as it has 8 MB.

**Test.** `only_narrow_rows_of_a_followed_table_are_incremented_without_a_lock` in `cluster/feed/bounds.rs`.

**Cost.** That of [recording events](../recorded-events.md).
