# The row of a function in FROM lost its type

Area: statements. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `row_of_a_function_in_from_loses_its_type.py`.

**Cause.** The binder made an anonymous record of the function's columns.

**Fix.** The whole row has the type that the function returns.

**Test.** `scenarios/alone/names-in-calls.txt`, which PostgreSQL passes too.

**Cost.** None.
