# The planner trusted an unfinished key, and one list for two subqueries

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`answers/left_join_trusts_an_unfinished_primary_key.py`, `answers/two_subqueries_share_one_list_of_keys.py`). Queries lost rows.

**Cause.** A primary key of ONLY a partitioned table removed a left join. And an `ARRAY[...]` among a subquery's operands passed for a list of known length.

**Fix.** `TableSlots::has_valid_key` asks the partitions too, also for WHERE CURRENT OF. No subquery counts as a list of known length.

**Test.** The scenario `trusted-keys.txt`.

**Cost.** None.
