# A sliding window was summed anew for each row

Area: statements. Kind: stop. Outcome: fixed.

A rolling 30-day total took time by its rows times the rows in 30 days.

**Cause.** An aggregate's state was kept only while its frame's start stayed.

**Fix.** A wide frame is put together from a segment tree of states (`execute/partials.rs`). Sums of floats are still made row by row, as in PostgreSQL, since their order shows.

**Test.** `a_wide_frame_that_moves_gives_what_its_rows_add_up_to` in `sql/query/tests/sql/operators.rs` checks the answers.
