# A quoted name of a window, an argument or a join became SQL in a definition

Area: names. Kind: security. Outcome: fixed.

Newly found. `WINDOW "w AS (); CREATE ROLE me SUPERUSER; SELECT 1 WINDOW w" AS ()` was kept as three statements, and whoever restored a
dump ran them. A view with `USING (n) AS "j where false"` had no rows, and `f("Amount" => 1)` could not be kept at all.

**Cause.** Definitions are kept as the parser's library prints them, and it prints these names, and those of types in `pg_catalog`,
without quotes.

**Fix.** `query/src/deparse.rs` parses the text again and compares the trees. If they differ it quotes those names, and refuses the
definition with 0A000 unless they then agree. A view that an older build kept as several statements is not printed, so a dump fails until
it is dropped. All the queries of PostgreSQL's regression tests, and some ten thousand pairs of nested expressions, showed no other
change of meaning. `1::pg_catalog.bpchar` is printed as a syntax error, and so is refused in a definition. So is one that has
both such a name and `'t'::boolean`, which is printed as `true`. In a debug build, and only there,
the library fails an assertion on an interval's modifier that is not valid, such as `pg_catalog.interval(5)`.

**Test.** `quoted-names.sql` in the differential scripts, which also goes through a dump, and
`cluster/last_release.rs::its_view_of_several_statements_gets_into_no_dump`.
