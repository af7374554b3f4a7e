# Two prepared increments could never be committed once their row had grown

Area: moving. Kind: stop. Outcome: fixed.

Found by the test of [recorded events](../recorded-events.md) (`feed/prepared_increments_block_each_other.py`). With a slot, two deferred increments were prepared, and a third took their row past 4 kB.
Each COMMIT PREPARED then waited for the other, also after a restart.

**Cause.** A pledge asked all of an increment's guards again, and made a plain lock of one that failed. The guard on the row's width is the only one that an overlapping increment can break.

**Fix.** The width is asked only at admission. A pledge uses `Terms::of_admitted`.

**Test.** `prepared_increments_commit_though_their_row_has_grown_wide` in `cluster/feed/bounds.rs`.

**Cost.** None.
