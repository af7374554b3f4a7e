# A replaced function revived a stale index

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of [an earlier fix](upgrade-leaves-a-function-index-stale.md): `replaced_function_revives_a_stale_index.py`.
After CREATE OR REPLACE of its function, an index that awaited its rebuild was read again, and took a duplicate.

**Cause.** Even a recorded doubt counted only while the index reached a function of the last release, and a replaced one is this release's.

**Fix.** The upgrade's first step records each old index's doubt, and only a rebuild lifts it (`Catalog::decide_doubts`).
The step locks only the definition, so it passes a prepared transaction that has written to the table.

**Left.** Until that step has committed, as on a full disk, the doubt is still worked out from the present catalog.

**Test.** `its_indexes_on_calls_that_have_changed_are_rebuilt_and_its_rows_are_kept`, in `cluster/last_release.rs`.

**Cost.** At the first login, one commit for each table with an old index on a user's function.
