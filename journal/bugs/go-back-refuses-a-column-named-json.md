# A return refused a column named json

Area: moving. Kind: stop. Outcome: fixed.

Found by a test of the fix: `moving/go_back_refuses_a_column_named_json.py`.
With PostgreSQL 15, `go-back` said that two equal tables differed, or that one was not followed.

**Cause.** It compared names as each side quotes them, and the two have different keywords.

**Fix.** `way_back/coverage.rs` has PostgreSQL quote tidepool's names of tables, and compares columns, types and parents without the quotes of keywords.

**Test.** `cluster/way_back.rs::names_that_only_one_side_quotes_do_not_stop_a_return`.

**Cost.** A few more queries.
