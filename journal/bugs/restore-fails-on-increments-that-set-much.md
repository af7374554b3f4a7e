# Increments that also set long texts made a restore fail

Area: backups. Kind: loss. Outcome: fixed.

`backups/restore_fails_on_increments_that_set_much.py`. Any increment was counted as 64 bytes, so a part could exceed the largest record.

An edit now counts with what it sets, and a part ends before the change that would overfill it.

Test: `changes::tests::a_part_is_within_its_size_or_has_one_change`. The script needs 120 MB of log, and passes.
