# A function in SQL that returns a set ran to its end under a LIMIT

Area: statements. Kind: wrong. Outcome: fixed.

In a select list PostgreSQL asks such a function for one row at a time, so `SELECT pay_each() LIMIT 1` pays once. Here
it paid everyone, and locked every row.

**Cause.** A function gave all its rows as one array.

**Fix.** If its last query has effects, that query is kept as a cursor and asked for each row, under the function's
own role and settings (`routine/suspended.rs`). After a rollback to a savepoint in which it began, it goes on where it
was. PostgreSQL starts it again there, and repeats rows.

**Test.** `crates/sql/pgwire/tests/scenarios/alone/set-functions.txt`.
