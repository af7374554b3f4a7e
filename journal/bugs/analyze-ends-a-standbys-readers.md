# ANALYZE at the first site ended a standby's readers

Area: statements. Kind: stop. Outcome: fixed.

Shown by `analyze_ends_a_standbys_readers.py`. A standby closed the table lock of every definition that changed, and ANALYZE changed them all.

It now compares the old definition with the new, and closes the table only if a running query could not go on. So COMMENT, GRANT, a new index, constraint,
trigger or partition leave its readers alone too.

Test: `a_reader_holds_up_neither_a_standby_nor_its_promotion`.
