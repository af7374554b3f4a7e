# A view's trigger and a procedure skipped a domain's check

Area: statements. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `view_and_procedure_skip_a_domains_check.py`.
A withdrawal of -500 through a view with an INSTEAD OF trigger credited 500. A variable of `view.column%TYPE` took it too, and a procedure in SQL returned -7 as that domain.

**Cause.** Only a table's writer checked columns' domains, and `%TYPE` asked only tables. A procedure's only output counted as neither a result nor a row of outputs.

**Fix.** The binder checks each new value before the trigger gets it. `%TYPE` reads views' columns, in variables and in signatures. A procedure's outputs are checked however few they are.

**Test.** `scenarios/alone/domains-of-results.txt`, which PostgreSQL passes too.

**Cost.** None.
