# A COMMIT scanned the table for each mended orphan

Area: statements. Kind: stop. Outcome: fixed.

A tester's load of 100,000 rows with 2,500 orphans, which it deleted before the COMMIT, took over 100 s to commit.

**Cause.** A withdrawn check is still made, by its value. Without an index, each missing parent cost a pass over the children.

**Fix.** At the fourth missing parent of a key, one pass finds all the written references that no child makes any longer (`MendedOrphans`).

**Test.** `plans::a_commit_passes_over_a_table_only_a_few_times_for_all_its_mended_orphans`.

**Cost.** That pass holds the references in memory once more.
