# An import copied a table that was replaced meanwhile as empty

Area: moving. Kind: loss. Outcome: fixed.

Found by an independent test of the operator's tools: `import_empties_a_table_that_is_replaced.py`. A job at the source swapped a table for a new one during the copy. The import said that the checksums matched.

**Cause.** A query finds its table by the name of now, and the snapshot sees none of the new table's rows. The last check looked for a changed file, but a dropped table has none, and a renamed one keeps its own.
A column that was replaced came as nulls in the same way.

**Fix.** After each piece, and before that commits, the reader checks that the table and its columns still have the snapshot's names. The last check counts a dropped table, [unless its pieces were checked](import-failed-at-a-table-dropped-after-its-copy.md). A sequence is set by the snapshot's name.
Locking every table, as `pg_dump` does, would hold up the source's jobs for the whole import.

**Test.** `importing::a_table_or_column_that_is_replaced_after_the_snapshot_stops_the_import`.

**Cost.** Two queries for each piece.
