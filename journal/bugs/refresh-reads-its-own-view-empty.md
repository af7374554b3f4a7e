# A materialized view that reads itself loses its earlier rows at REFRESH

Area: statements. Kind: loss. Outcome: left.

Newly found, beside PostgreSQL. A materialized view can reach itself through a function, or through a view that was replaced
later, and so keep rows that its tables no longer have. PostgreSQL runs the query against the old rows. `refresh` in
`ddl/src/materialized.rs` puts the new, empty trees in the catalog first, so the query finds none, with or without CONCURRENTLY.

The fix is to fill trees that the catalog does not name yet. The loader finds its table in the catalog, so that is not small.
Calling the view unpopulated meanwhile would not do: such a function may well take that for the first refresh.

`tests/known-issues/statements/refresh_reads_its_own_view_empty.py` shows it.
