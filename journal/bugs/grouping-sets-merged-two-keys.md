# Grouping sets took two keys for one

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`answers/rollup_merges_two_keys.py`, `answers/distinct_rows_cannot_be_sorted_under_a_collation.py`). Subtotals passed for details, and a sum was 70 for 35. The second script is a later find of the same kind, which gave 42P10.

**Cause.** Keys were compared as bound expressions. By then two columns of a view shared a slot, a cast was gone, and NULLIF had become a CASE.

**Fix.** Each column of a query has a slot of its own. In a query with grouping sets each written expression is under a mark until the keys are found (`bind/spelling.rs`). What would otherwise be ungrouped is still matched without marks.

**Test.** The scenario `keys-as-written.txt`.

**Cost.** A column that is selected twice is copied.
