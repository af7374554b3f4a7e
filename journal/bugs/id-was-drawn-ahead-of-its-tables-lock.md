# An id was drawn ahead of the wait for its table

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found it. After waiting for a LOCK TABLE, an insert committed an id below the holder's. A reader that goes by the highest id would skip it.

**Cause.** A ranked transaction makes its later draws with its first. A request gives those back, but a brief wait for a table only polls.

**Fix.** Any wait for a table gives them back.

**Test.** `ranked_draws::an_id_is_not_drawn_ahead_of_the_wait_for_its_table`.
