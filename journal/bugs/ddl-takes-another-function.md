# DDL took another function for the named one

Area: names. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `ddl_takes_another_function_for_the_named_one.py`.
`CREATE OR REPLACE FUNCTION post(debits[])` destroyed `post(credits[])`, and `DROP FUNCTION fee(jpy)` dropped `fee(eur)`.

**Cause.** Signatures were compared by the oids of base types, and the arrays of all tables' rows share one.

**Fix.** `Parameter::are_of` compares types and domains, for DDL, for `regprocedure`, and for the outputs of a function that is replaced. `regprocedure` prints domains, so its text still names the function.

**Test.** `scenarios/alone/names-in-calls.txt`, which PostgreSQL passes too.

**Cost.** A script that names a function by its domain's base type now gets 42883, as in PostgreSQL.
