# A dump paired new definitions with old rows

Area: schema-changes. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `schema-changes/dump_pairs_new_definitions_with_old_rows.py` and `answers/cursor_sees_a_later_catalog.py`: a `pg_dump` beside
a migration exited with 0, and its restore had a column of NULLs.

**Cause.** The catalog's tables were computed from the newest definitions, whatever the snapshot.

**Fix.** They show those of the reader's snapshot, and the transaction's own from before the reader began (`catalog/src/shown.rs`). The news says which definitions
differ, so only those are read. That alone gives PostgreSQL's behaviour, which still mixes two moments: a dump asks for rows by name, and a
migration may have given that name to a new column or table, or renamed a label. So a transaction that has been shown the catalog, or has imported
its snapshot, and that locks tables as a dump does, gets 40001 at such a table. The functions that print definitions go by what it was shown, too.

Where the transaction's own DDL, or a temporary object, involves something that others have changed since the snapshot, that is shown as it is now.

**Tests.** `migrations::a_dump_shows_the_moment_before_the_migration_or_fails` and the scenario `catalog-at-a-snapshot.txt`, which fail on `69d893fa`.

**Cost.** One more request for each snapshot at which the catalog's tables are read.
