# An import copied no rows of a table with an odd name or no columns

Area: moving. Kind: loss. Outcome: fixed.

Shown by `moving/import_passes_over_tables.py`.

**Cause.** Tables were matched by the names in `pg_dump`'s comments, and listed by a join with their columns.

**Fix.** They are matched by oid, which a verbose dump has, and need no column. A plain import also fails if the source truncates or rewrites a table under its snapshot, which would have given an empty copy with matching checksums.

**Test.** In `cluster/importing.rs`: `odd_tables_and_texts_and_unused_sequences_are_copied`.
