# Some clones still took over the original's place

Area: backups. Kind: loss. Outcome: fixed.

Found by a test of [the fix](clone-takes-over-the-place.md), as `copies/clone_still_takes_over_the_place.py`. The clone backed up, the original was refused, and a restore gave the clone's rows.

**Cause.** A cluster was refused only if a fingerprint had a namesake that was another file. A copied volume has the same files. After all stores were replaced, or in a place of `69d893fa`, there is no namesake.

**Fix.** A cluster must share a lineage with the latest series. It is also refused while other stores run at the addresses that the series was taken from ([the design](../unreadable-series.md)).

**What remains.** A clone that lacks nothing and looks like a cluster that has moved: under the original's host names and addresses, or on copied volumes while the original is out of reach.
In a place of an earlier release, either copied volumes or an original out of reach is enough.

Tests: cluster `moved_stores`. Only the script covers a place of `69d893fa`.

**Cost.** A cluster that has changed its addresses since its last backup is refused while one with another secret runs at the old ones.
