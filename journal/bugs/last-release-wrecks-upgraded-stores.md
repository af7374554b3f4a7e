# The last release opened upgraded stores, and marked their disks as bad

Area: stores. Kind: stop. Outcome: fixed.

Found by an independent test of upgrades: `last_release_wrecks_upgraded_stores.py`. After one try at going back to `69d893fa`, this release stayed down too, and offered only a restore or `accept-loss`, which lost nothing in three runs. No release had the bug.

**Cause.** [Saved trials](../saved-trials.md) are a new kind of record, but the directory's marker still said format 6. That release takes what it can't read for damage.

**Fix.** The format is 7. A directory of format 6 is marked when another store of this release first calls it, which comes before any such record.

**Test.** `its_stores_go_on_and_are_backed_up_to_the_same_place`, in `cluster/last_release.rs`.

**Cost.** None. The changelog had promised it.
