# Stores that were moved in an upgrade's stop lost their place

Area: backups. Kind: promise. Outcome: left.

Found by an independent test of the operator's tools (`stores_moved_in_the_upgrades_stop_lose_the_place.py`). The stores were moved as the manual says, and the backup called them copies. Nothing was lost.

**Cause.** The [fix for a clone that had run on the last release](clone-of-the-last-release-took-the-place.md) believed a map's addresses only in its first version. Stores that are started one by one change it at once.

**Tried.** If all the files of a store's logs and control plane were written before they were created, they are copies on which nothing has run. So its map still has the original's address, and it noted that before it wrote.
That [gave a clone the place](moved-clone-took-the-place.md) if it had run on the last release and was itself moved so, and was undone. Neither the disks nor that release's backups tell the two apart.

**Test.** `tests/known-issues/copies/stores_moved_in_an_upgrade_lose_their_place.py`.
