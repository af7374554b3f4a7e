# COMMIT was allowed in a loop over UPDATE ... RETURNING

Area: statements. Kind: wrong. Outcome: fixed.

The statement has run to its end before the loop's first round, so the first COMMIT made all its rows last. PostgreSQL
says 55000, and so does tidepool now.

**Test.** The end of `crates/sql/pgwire/tests/scenarios/alone/plpgsql.txt`.
