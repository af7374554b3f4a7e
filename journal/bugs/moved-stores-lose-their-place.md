# A cluster whose stores had moved was refused its place

Area: backups. Kind: stop. Outcome: fixed.

Found by a test of [the fix](clone-takes-over-the-place.md), as `copies/moved_stores_lose_their_place.py`. Once all stores were on other disks, every backup was refused, and `backup --follow` exited.

**Cause.** A move between file systems is a copy, and the cluster kept no record of having run through it.

**Fix.** Stores share a lineage, which a moved or wiped one takes from its peers. A copy in the seat of an original that is gone keeps it too ([the design](../unreadable-series.md)).

Tests: cluster `moved_stores`.

**Cost.** A store asks its listed peers one more question when it starts. Stores whose files are all copied to other hosts or addresses in one full stop still need a new place, since they are just what a clone is.
A clone that lacks nothing, under the original's host names and addresses, passes for the original.
