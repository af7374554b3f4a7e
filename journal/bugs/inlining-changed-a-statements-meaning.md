# Inlining a SQL function changed what a statement meant

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`answers/inlined_aggregate_moves_to_the_caller.py`, `answers/inlining_drops_an_aggregates_column.py`). A sum gave 10 for 60, and an UPDATE of a view's computed column wrote to the table.

**Cause.** The binder put a body in its call's place at once. The level of an aggregate, the keys of a group and the columns that can be updated were then judged on the result.

**Fix.** A call for a value stays a call until `Binder::finish`, after every check. In a body that gives rows, the caller's columns have no say in an aggregate's level. The search for stray aggregates is gone.

**Test.** The scenario `meaning-before-inlining.txt`.

**Cost.** A body with grouping sets is not inlined. A subquery that calls a function which is declared VOLATILE counts as volatile even if the body is not, as in PostgreSQL.
