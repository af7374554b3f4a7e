# A condition that tells equal keys apart ran before the grouping

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`answers/condition_splits_a_group.py`). A running balance by a `citext` key was 21 for 121.

**Cause.** The planner asked only whether a condition read nothing but keys.

**Fix.** Windows, GROUP BY and DISTINCT ON all ask `keeps_groups_whole`, an exhaustive match over the operations.

**Test.** The scenario `since-18/whole-groups.txt`.

**Cost.** Arithmetic on a `numeric` or floating key, and a correlated subquery, now run after the grouping.
