# Rows of CSV after a line of `\.` were dropped without a word

Area: bulk. Kind: loss. Outcome: fixed.

Found by rereading the caveats in `docs/compatibility.md`. In a file of one column, `\.` is an ordinary value to every other writer of CSV. COPY took it for the
end, left out the rest and reported success, as PostgreSQL 15 does. (PostgreSQL 18 reads it as a value.)

**Fix.** Anything but white space after it fails with 22P04. It still ends the data, since psql before 18 sends it for that. In the text format no value
is spelled so, and the rest is ignored as before.

**Test.** `copy_fails_at_an_end_marker_within_a_line_or_a_header_that_never_ends` in `crates/sql/pgwire/tests/protocol/inputs.rs`.
