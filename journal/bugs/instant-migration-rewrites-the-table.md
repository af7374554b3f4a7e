# Changes that are instant in PostgreSQL rewrote or read the table

Area: statements. Kind: stop. Outcome: fixed.

Shown by `instant_migration_rewrites_the_table.py`. ALTER COLUMN TYPE kept the rows only for a cast that did nothing at all, and nothing looked at CHECK constraints.

`types/src/recast.rs` now says whether a cast keeps a value's field, its key or its meaning, and only what hangs on the rest is built or tried again.
`query/src/write/proof.rs` proves NOT NULL and partition bounds from valid checks. A new column of a domain checks its one value, and an empty one needs no parents.

Test: `unlike/instant-changes.txt`, which goes by the DEBUG message for each table that is read.
