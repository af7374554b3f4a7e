# A function in FROM ran again for each outer row

Area: statements. Kind: wrong. Outcome: fixed.

Found by a tester. `WHERE EXISTS (SELECT FROM pg_logical_slot_get_changes(...) c WHERE ... outer.id)` took all of the slot's changes for the first row, and found none for the others.

**Cause.** A correlated subquery starts all of its operators anew. PostgreSQL keeps a function's rows until its arguments change.

**Fix.** Inside another query, a volatile function in FROM that reads no row becomes a query of WITH, whose rows are kept. That also covers LATERAL, views and the rounds of a recursion.

**Test.** `feed::decoding::a_function_in_from_runs_once_for_all_outer_rows`.

**Cost.** Its rows are kept until the statement ends, and spill like any others.
