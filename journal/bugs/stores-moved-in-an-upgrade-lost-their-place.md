# Stores that were moved in an upgrade's stop lost their place

Area: backups. Kind: promise. Outcome: fixed.

Found by an independent test of the operator's tools (`stores_moved_in_the_upgrades_stop_lose_the_place.py`). The stores were moved as the manual says, and the backup called them copies. Nothing was lost.

**Cause.** The [fix for a clone that had run on the last release](clone-of-the-last-release-took-the-place.md) believed a map's addresses only in its first version. Stores that are started one by one change it at once.

**Fix.** If all the files of a store's logs and control plane were written before they were created, they are copies on which nothing has run. So its map still has the original's address, and it notes that before it writes.

**Test.** `last_release::its_stores_keep_their_place_if_they_are_moved_in_the_upgrades_stop`.

**Cost.** A clone that has run on the last release, lacks no commit, and is itself moved in this way passes for the original. Nothing on its disks tells the two apart. A move that does not keep the files' times is still refused.
A later test showed that (`copies/moved_clone_takes_the_place.py`). The fix stays: without it, everyone who moves stores as the manual says loses the place,
and this takes a clone that is also given the original's place, to which the original has not backed up since the copy.
