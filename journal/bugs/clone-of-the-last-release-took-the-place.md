# A clone that had run on the last release took the original's place

Area: backups. Kind: loss. Outcome: fixed.

A test of [the fix for clones](../unreadable-series.md) found it, with `copies/clone_of_the_last_release_takes_the_place.py`. A restore gave the clone's rows.

**Cause.** Stores that could not say where they had come from were taken to have no original.

**Fix.** If all are newer than the place's last backup, they must be able to say.

**Test.** `last_release::a_clone_that_it_has_given_new_addresses_does_not_get_the_place`.

**Cost.** A cluster needs a new place if all its stores moved after the last release's last backup, and its map has ever changed.
