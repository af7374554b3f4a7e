# Two ordinary UPDATEs of one row made a backup unrestorable

Area: backups. Kind: loss. Outcome: fixed.

`backups/archive_cannot_apply_a_set_then_an_add.py`: after `SET day = day + 1, spent = 0` and `SET spent = spent + 25`, a restore and a standby
failed for good with "a row to add to is missing", while `--dry-run` said "intact".

The changes of a row are merged, and the result set a column and then added to it. It was committed through escrow, which admits no such increment.

Merging now makes the addition to the value that is set, so each column has one edit. A node uses escrow only for such edits. Any others lock
the row and write it whole.

Tests: `takeovers::increments_that_no_owner_would_admit_together_are_applied`, seen to fail, and `changes::tests`. `copies.rs` sends every pair of writes.
Its first version passed on the old build: it inserted its rows after the base, so that every edit was merged into an insert.
