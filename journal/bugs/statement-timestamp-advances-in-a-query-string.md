# `statement_timestamp()` advanced within a query string

Area: statements. Kind: wrong. Outcome: fixed.

PostgreSQL takes the time once for each message. So all statements of one string have one `statement_timestamp()`, which is also the
`now()` of every transaction that begins in it. Here `Session::start_statement` took it for each statement.

**Fix.** Only a string's first statement takes that time, and tells [the guard of the clock](clock-is-read-ahead-of-an-insert.md). A rerun from
the middle of a string restores it, since a later message may have replaced it. Statistics and the slow log have a time of their own for each statement.

**Cost.** None. A string that reads `statement_timestamp()` after an insert no longer loses the fast path.

**Test.** `crates/sql/pgwire/tests/scenarios/alone/time-of-a-query-string.txt`.
