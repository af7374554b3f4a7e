# After a dump, NULLIF and its like compared `citext` as `text`

Area: moving. Kind: wrong. Outcome: no bug.

Newly found, beside [the operators of extensions](dump-loses-the-operators-of-extensions.md). NULLIF, IS DISTINCT FROM, `CASE x WHEN` and USING have no place
for an operator's schema, and a dump is restored with an empty search path.

A view with all four over `'x'` and `'X'` gave `(NULL, f, 1, 1)`, and `(x, t, 0, 0)` once it was restored into PostgreSQL 15.18. A dump of that same PostgreSQL
gave just the same. `docs/operations.md` now warns of it.
