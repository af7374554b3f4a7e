# The statistics views counted rows that a partitioned table's policy hides

Area: access. Kind: security. Outcome: fixed.

A tester's teller asked for ranges of a column, got no row, and saw in `pg_stat_user_indexes` whether the index had one. Twenty queries gave a hidden balance. A view with a security barrier leaked in the same way.

**Cause.** A scan left its rows uncounted if its own table had row security. A partition's policies are its parent's.

**Fix.** Scans always count, and the view decides. It shows the rows that were read only if no table of the lineage has row security, and the role may read the table or has `pg_read_all_stats`.

Test: `hidden_values::statistics_count_no_rows_that_a_parents_policy_or_a_view_hides`.
