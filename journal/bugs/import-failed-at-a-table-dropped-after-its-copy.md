# An import failed if a table was dropped after its copy

Area: moving. Kind: stop. Outcome: fixed.

An independent test of [an earlier fix](import-empties-a-replaced-table.md) found it, with `import_refuses_what_it_copied_rightly.py`. No release had the bug.

**Cause.** The last check counted every dropped table, since a drop can hide an earlier TRUNCATE.

**Fix.** A reader checks the table's file after each piece, while its lock holds. The last check is left with tables that have no pieces, or whose generated columns are read later.

**Cost.** One more query for each piece. The drop of an empty table still fails the import: it can't be told from one that came before its size was read.

**Test.** In `cluster/importing.rs`: `a_table_that_is_dropped_after_its_copy_does_not_stop_the_import`. Its neighbour `a_table_that_is_rewritten_before_its_copy_stops_the_import` holds what must stay.
