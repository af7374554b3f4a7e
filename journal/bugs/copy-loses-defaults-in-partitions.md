# COPY into a partitioned table gave defaults only to its first row

Area: bulk. Kind: loss. Outcome: fixed.

`bulk/copy_into_partitioned_table_loses_defaults.py`: later rows got NULL.

**Cause.** It filled defaults through the writer's present layout, which is a partition's after the first row, and has none.

**Fix.** COPY fills them from the layout of the table that it names, before it routes the row.

**Test.** `copy_into_a_partitioned_table_fills_the_defaults_of_every_row` among the cluster tests of `bulk_steps.rs`, which failed before
the fix.
