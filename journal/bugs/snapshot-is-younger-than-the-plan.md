# A statement missed a new partition, or read rows from after a REVOKE

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/new_partition_is_missed.py` and `snapshots/snapshot_is_younger_than_the_plan.py`. Adding a partition and REVOKE wait for
no reader, and a statement took its snapshot at its first read, which could be long after it was bound.

A statement that may wait before it reads now takes its snapshot first (`plan/moment.rs`). A sibling: a statement could be bound, and then
wait for a lock that an earlier statement had only assumed. A query now waits for
those before its plan is checked. Running the transaction again whenever the schema had changed was tried first, and cost it its place in
the row's queue.

A short gap between binding and the snapshot remains, as in PostgreSQL, and for partitions that is closed too. The parent's definition
counts its attachments, and a statement reads that count at its snapshot. If it is higher than the plan's, the statement runs again, or gets
40001 if it can't. Comparing schema versions, the first idea, would not do: the rows of a commit can be seen before the version rises.

Tests: `together/whole-families.txt`, `cluster/snapshots.rs::no_reader_misses_rows_that_move_into_a_new_partition` and
`a_statement_reads_nothing_that_was_written_after_a_revoke`. Cost: one more read for each partitioned table in a statement.
