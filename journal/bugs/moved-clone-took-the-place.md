# A clone that was moved in its upgrade took the original's place

Area: backups. Kind: promise. Outcome: fixed.

An independent test of backups found it, with the case `moved_in_its_upgrade` of its `moved_clone_takes_the_place.py`. The running original's backup was then refused, and a restore gave the clone's rows.

**Cause.** A [fix for moved stores](stores-moved-in-an-upgrade-lost-their-place.md) took a fresh copy's own address for its original's. A clone that had run on the last release has only its own in its map.

**Fix.** That fix is undone. Its bug is the likelier one, but is a refusal that shows at once and loses nothing.

**Cost.** Stores that are moved in the upgrade's stop need a new place again.

**Test.** `last_release::its_clone_does_not_get_the_place_by_being_moved_in_the_upgrades_stop`.
