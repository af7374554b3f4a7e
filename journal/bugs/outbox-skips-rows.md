# An outbox that was read by `pg_snapshot_xmin` skipped committed messages

Area: snapshots. Kind: loss. Outcome: fixed.

Shown by `snapshots/outbox_skips_rows.py`. `pg_current_snapshot()` was worked out anew for each row. It leaves out the transactions that its
own sweep finds rolled back, so its `xmin` moved within one scan, and each row paid for a sweep.

It is now worked out once for each snapshot, and kept with the view (`View::memo`). A statement that calls it also takes its snapshot before
it reads a row by its key.

Test: `cluster/snapshots.rs::a_snapshot_has_one_list_of_ended_transactions`.
