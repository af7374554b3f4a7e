# No backup completed while a snapshot kept gigabytes of deleted rows

Area: backups. Kind: stop. Outcome: fixed.

`backups/backup_fails_after_a_mass_delete.py`. A piece went on until it had 1 MiB of rows, the backup waited 5 s for it, and each retry started over.

A piece now ends after 32 requests, with rows or without. The node also gives a sign of life every second while it works, and the backup's patience is for silence only.

Test: `archives::a_piece_ends_among_leaves_that_show_nothing`. It asks the node directly, so it can't run against the old build.
