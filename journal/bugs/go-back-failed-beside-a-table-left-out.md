# `go-back` failed beside a table that the cutover had left out

Area: moving. Kind: stop. Outcome: fixed.

Found by a test of the earlier fixes: `go_back_fails_beside_a_table_left_out.py`.

**Cause.** It copied every sequence, and let only an unlogged table be left behind.

**Fix.** A sequence that PostgreSQL lacks is skipped if it serves a table that is left behind, and is otherwise named. A logged table that is neither published nor on PostgreSQL
is left behind if the operator names it; `all` does not do.

**Test.** `a_table_that_is_left_behind_takes_its_sequence_along`, in `cluster/way_back.rs`.

**Cost.** One more round trip for each sequence in the pause.
