# No backup completed of a table with large rows

Area: backups. Kind: stop. Outcome: fixed.

`backups/backup_fails_on_a_table_of_large_rows.py`. One request reads up to 64 leaves, which exceeded a link's largest frame.

A piece now begins with one leaf, asks for fewer the larger the rows are, and is cut at 16 MiB or after one row.

Test: `archives::rows_that_are_larger_together_than_a_frame_are_backed_up`, seen to fail.

Cost: one more round trip between nodes for each MiB.
