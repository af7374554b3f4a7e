# Finding wrong answers

**Problem.** "Never a different answer" can't be shown by tests that the author of the code thinks
of. I tried three sources of statements, and they found different things.

**A grammar of our own.** Expressions come from PostgreSQL's `pg_proc` and `pg_operator`, for each
name that we know, so a forgotten overload is tried too. The first runs found a missing
`width_bucket`, oids in JSON, a cube root one bit off (now refused, as it depends on the C library),
and the bits that PostgreSQL sends as the scale of infinity. Through the whole stack they found that
lifting literals out of a query changed `('2')::interval day`, and that every date literal was
being parsed again at run time, so no expression over one was folded.

The grammar of queries and changes found nothing: 21,000 statements agreed on the first run. I had
expected most bugs there.

**PostgreSQL's regression tests,** replayed once against both and not copied here. They found in
minutes what the grammar could not. `JOIN LATERAL` did not see the left side's unqualified columns,
because the grammar qualifies every name. An empty function body aborted a debug build, inside the
parser's library. DISTINCT ON with a set-returning function gave wrong rows. Views changed their
meaning when a column was added. The first three are now in `scripts/queries.sql`.

**The regression tests again, as a command** (`scripts/replay-regression`). The first replay had read half
of the statements. With all 41,694, their data files and their order, 810 gave other rows and 113 succeeded where
PostgreSQL fails. Two rules keep one difference from causing a hundred: what tidepool refuses is not sent to
PostgreSQL, and what fails on tidepool is rolled back there. Most of the 810 were plans, printed definitions and
ties in window frames, and are now listed by rule. What was left:

- **A hole in security.** REFRESH MATERIALIZED VIEW ran the view's functions with the rights of whoever refreshed
  it, and let them leave a deferred trigger or a held cursor to run at the commit. An owner could so get a
  superuser to grant him any role. The USAGE privilege on types was never checked.
- Wrong rows from RANGE frames with infinite offsets; a domain over an array not checked in PL/pgSQL; an SQL
  function's row cut to fit; `lastval()` of a dropped or forbidden sequence.
- Clauses that were accepted and forgotten, so that the catalogs denied them: UNLOGGED, storage parameters,
  CLUSTER ON, REPLICA IDENTITY, LEAKPROOF, CREATEDB. Refusing them would stop most dumps from loading, so
  they are checked and recorded (`catalog/src/annotations.rs`).

**sqlsmith** can't read our catalog, which lacks `pg_operator` and the type `internal`, so it writes
against PostgreSQL's. At first 82% of its statements were refused, nearly all for TABLESAMPLE. With
that clause cut out and what we lack hidden from it, 10% are. In 12,000 statements it found no crash
or hang, only a wrong result type for `oidvector` and a missing operator on `aclitem`.

**Which PostgreSQL?** The parser is 18's, so I first followed 18. Between 15 and 18 themselves, 69 of
40,000 generated expressions differ: mostly overflows that were fixed, but also the scale of
`power()`. We report version 15, and an application may rely on that scale, so answers now follow
15. Against a newer server the grammar leaves those few functions out.

**What the grammar avoids.** I expected that two errors in one constant expression would always come
in the same order. They don't: PostgreSQL folds immutable calls while planning and drops a stable
one beside a NULL. So only immutable calls are nested, and queries over tables use no expression
that can fail. A column's reported modifier depends on PostgreSQL's plan, even between its own
versions, so only the hand-written scripts compare it.
