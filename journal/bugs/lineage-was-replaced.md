# A store that came back cost its cluster the place of its backups

Area: backups. Kind: stop. Outcome: fixed.

A test of [the fix for clones](../unreadable-series.md) found it, with `copies/returning_store_costs_the_cluster_its_place.py`. It was in no release.

**Cause.** The oldest lineage replaced all others, and with them the one that the last backup had recorded.

**Fix.** A lineage is a set of marks, and stores join theirs. No clock has a say.

**Test.** `moved_stores::a_store_that_missed_the_first_backup_does_not_cost_the_cluster_its_place`.

**Cost.** About 150 bytes in each segment.
