# PL/pgSQL compiles to jumps

These choices were reasoned. Only the result was measured.

**Our own parser.** `pg_query` can parse PL/pgSQL to JSON, but without a catalog: it rejects an
assignment to a field of a `%ROWTYPE`. The language around the SQL is small, so we compile it in one
pass over the tokens of PostgreSQL's scanner, and give each piece of SQL to the real grammar.

**A flat list, not a tree.** Any statement may wait, and an async function that walks a tree needs an
allocation for each level that it enters. With jumps, a call is one future and one vector of
variables, and that vector is the parameter list of every plan in the routine. The payday function
costs 30,400 instructions above the engine, against 40,900 for the same statements in a pipeline.

**Stable functions** must read at their caller's snapshot. Passing a view through every call and
subquery would have touched all of the executor, so the caller *lends* its view to the transaction,
and new statements get that one until the loan ends.

**Advisory locks are row locks** in a tree without rows. Table locks would do, but closing one raises the
schema version on every node. A session's locks need a second transaction that stays open. The
deadlock detector doesn't know that the two belong together, so it misses a cycle through both.
