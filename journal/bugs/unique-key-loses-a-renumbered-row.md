# A statement that named a row by a unique key missed it while its primary key changed

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/unique_key_loses_renumbered_row.py`. The index entry is read without a lock, and the row that it names is then locked.
If that row had gone or no longer matched, the statement ended with no row. That is now final only for a primary key; otherwise the
statement takes the ordinary path.

Test: `cluster/snapshots.rs::a_row_is_found_by_its_unique_key_while_its_primary_key_changes`. Cost: a statement by a unique key whose other
conditions fail looks twice.
