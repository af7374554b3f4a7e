# A function in FROM ran again for each outer row

Area: statements. Kind: wrong. Outcome: fixed.

Found by a tester. `WHERE EXISTS (SELECT FROM pg_logical_slot_get_changes(...) c WHERE ... outer.id)` took all of the slot's changes for the first row, and found none for the others.

**Cause.** A correlated subquery starts all of its operators anew. PostgreSQL keeps a function's rows until its arguments change.

**Fix.** Inside another query, a volatile function in FROM that reads no row becomes a query of WITH, whose rows are kept. That also covers LATERAL, views and the rounds of a recursion.
One whose arguments read only a query further out starts afresh for each row of that query. PostgreSQL's count there depends on its plan if the queries between are LATERAL.
A call in ROWS FROM with a column definition list, beside one that reads the outer row, still runs for each row.

A volatile subquery that is written as a column and as a key of ORDER BY, DISTINCT ON or GROUP BY also ran twice, so the rows were not in the order of the values shown. It now runs once, if both are spelled alike.

**Test.** `feed::decoding::a_function_in_from_runs_once_for_all_outer_rows`, and `scenarios/alone/computed-once.txt`, which PostgreSQL passes too.

**Cost.** Its rows are kept until the statement ends, and spill like any others.
