# A portal on the head of a queue returned a row from after its beginning

Area: fast-paths. Kind: wrong. Outcome: fixed.

The generated schedules found it, with seed 222. `ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED` with a fetch size of 1 returned a row that was inserted between its fetches.

**Cause.** That scan takes no snapshot, which does not show while it runs at one go.

**Fix.** It is an ordinary scan unless its first fetch is sure to take all its rows (`execute/queue.rs`).

**Test.** `kept_locks::a_taker_that_fetches_in_parts_gets_no_row_from_after_its_beginning`.

**Cost.** A portal with a row limit that takes several rows from a queue needs a snapshot, and a round trip for each busy row.
