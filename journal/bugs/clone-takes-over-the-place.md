# A clone that lacked nothing took over the original's place

Area: backups. Kind: loss. Outcome: fixed.

What [an earlier fix](clone-shares-an-archive.md) had left, reproduced by the review of `69d893fa` as `copies/clone_takes_over_the_place.py`. The copy's backup came first, so the original's was refused, and a restore gave the copy's rows.

**Cause.** Only notes told a copy from its original, and a copy that is made after the last note has them all.

**Fix.** A store's directory has a fingerprint that copying changes, and segments name those of their stores. A cluster on copies of them starts no series in that place ([the design](../unreadable-series.md)).

A series of `0f2cabe1` has no fingerprints, and its last commits may have no note. A cluster must then show at least one of the last 256 rows that they wrote.
That is evidence and not proof: commits that only add or delete leave nothing to look for, and an original that has since changed all those rows needs a new place.

[A later fix](moved-stores-lose-their-place.md) has replaced this fingerprint, and narrowed what remains and the cost.

**What remains.** A copy of whole volumes, block by block, has the same fingerprints. If it also lacks nothing, no fact on its disks or in the place tells it from the original.
The same holds for any copy that lacks nothing, until this release has written to the place.

Tests: `archives::a_clone_that_lacks_nothing_does_not_take_the_originals_place` and `last_release::its_last_commit_is_not_hidden_by_a_clone_that_has_every_note`.

**Cost.** A cluster whose stores are all moved by copying while no backup runs needs a new place, as the manual had said. A segment has about 200 bytes more.
