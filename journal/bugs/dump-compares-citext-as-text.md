# After a dump, NULLIF and its like compared `citext` as `text`

Area: moving. Kind: wrong. Outcome: fixed.

Newly found, beside [the operators of extensions](dump-loses-the-operators-of-extensions.md). NULLIF, IS DISTINCT FROM, `CASE x WHEN` and USING have no place
for an operator's schema, and a dump is restored with an empty search path.

A view with all four over `'x'` and `'X'` gave `(NULL, f, 1, 1)`, and `(x, t, 0, 0)` once it was restored into PostgreSQL 15.18. A dump of that same PostgreSQL
gave just the same.

**Fix.** The first three are written out with `=`, which then gets its schema. As with IN and BETWEEN, an operand is then printed twice. USING also merges
columns, so it can't be written out in place, and the dump fails with the reason. An import is not affected, since tidepool finds operators by their operands.

**Test.** In `cluster/dumps.rs`: the view `unqualified` of `dumps.sql`, and `a_join_that_would_come_back_comparing_text_fails_the_dump`.
