# REINDEX did not let the upgrade try again, if the table had no index left

Area: statements. Kind: stop. Outcome: fixed.

The changelog's way out for a table whose new answers break a constraint is to drop that and run REINDEX TABLE. If it was the table's only
index, the table stayed refused for good. It looked like a race, but failed every time. It was never released.

**Cause.** REINDEX came to share its code with ALTER TYPE, which returns early when there is nothing to build.

**Fix.** REINDEX itself clears the mark.

**Test.** `rows_that_a_later_release_kept_are_mended_once_through_crashes` in `cluster/last_release.rs`, which showed it.
