# A write that waited for a partition missed its row

Area: snapshots. Kind: wrong. Outcome: fixed.

`schema-changes/write_that_waits_for_a_partition_misses_its_row.py`, from the review of `69d893fa`: behind a job that split or reloaded a partition, an UPDATE
by key answered "UPDATE 0" for a row that was there before and after. DELETE, FOR UPDATE and NOT EXISTS went wrong alike.

**Cause.** Partitions that parameters choose were entered when the scan began, after the snapshot. The statement found the old row, and its lock found that deleted.

**Fix.** `Program::fix_moment`, by which every run takes its snapshot, first enters all partitions that the parameters leave. If the plan no longer fits them,
the statement runs again, as before. Running again after any wait would not have been enough: a job may also commit between the snapshot and an entry that need not wait.

**Test.** The scenario `together/waits-for-partitions.txt`, which PostgreSQL plays too, and which failed before the fix.

**Cost.** Such a statement prunes twice. It also waits for the partitions of a subquery that it turns out not to need, as on PostgreSQL.
