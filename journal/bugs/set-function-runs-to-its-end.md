# A function in SQL that returns a set runs to its end under a LIMIT

Area: statements. Kind: wrong. Outcome: left.

Newly found. In a select list PostgreSQL asks such a function for one row at a time, so `SELECT pay_each()
LIMIT 1` pays once. Here a function gives all its rows as one array, so it pays everyone. In FROM, and in
PL/pgSQL, both run it to its end. A fix needs a routine that can be suspended between rows. A refusal would
turn away every such function that is VOLATILE only by default.

`tests/known-issues/statements/set_function_runs_to_its_end.py` shows it.
