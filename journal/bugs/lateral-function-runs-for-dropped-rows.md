# A function in FROM ran for rows that WHERE had ruled out

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `answers/lateral_function_runs_for_rows_that_where_drops.py`: `FROM unpaid, pay(unpaid.id)` returned 2 invoices and paid 10.

**Cause.** There were three ways. A correlated subquery was put off to the place with the fewest rows, which could be after the call. EXISTS became a join
above the call. And a volatile condition stayed above all of FROM.

**Fix.** Before planning, such conditions move down to the tables that they read, also through a view (`plan/guards.rs`). No subquery is put off in a join that has
a volatile or LATERAL item, since it may also keep a row from a function that would fail on it. EXISTS and IN are joined before a volatile item.

Keeping the call's join as it was written was the first idea. It would have called the function for rows that a later join drops, which today's order spares.

**Test.** The scenario `guarded-calls.txt`, which has PostgreSQL's answers and fails on `69d893fa`.

**Cost.** Beside a LATERAL or volatile item, a correlated subquery may run for more rows.
