# A materialized view that reads itself lost its earlier rows at REFRESH

Area: statements. Kind: loss. Outcome: refused.

Newly found, beside PostgreSQL. A materialized view can reach itself through a function, or through a view that was replaced
later, and so keep rows that its tables no longer have. PostgreSQL runs the query against the old rows. `refresh` in
`ddl/src/materialized.rs` puts the new, empty trees in the catalog first, so the query finds none, with or without CONCURRENTLY.

**Refused.** A REFRESH that reaches its own view now fails with 0A000, and the old rows stay. A fix would fill trees that the catalog does not
name yet, but the loader finds its table there. Calling the view unpopulated meanwhile would not do: a function may take that for the first refresh.

**Test.** The end of `scenarios/unlike/refusals.txt`.
