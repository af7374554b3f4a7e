# A function in FROM ran though WHERE was false

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `answers/guarded_function_runs_anyway.py`: `SELECT * FROM withdraw(...) WHERE NOT EXISTS (...)` paid again on a retry, and returned no row.

**Cause.** A condition that reads no row was tried on each row, after its input had run.

**Fix.** Over anything that is volatile or calls a user's function, such conditions are tried first, as a limit of no rows or all (`plan/guards.rs`).
A limit needs no new operator, and every later rewrite already leaves one in its place.

**Test.** The scenario `guarded-calls.txt`, which has PostgreSQL's answers and fails on `69d893fa`.

**Cost.** The part under such a guard is planned as if few of its rows were wanted, so it may go without workers.
