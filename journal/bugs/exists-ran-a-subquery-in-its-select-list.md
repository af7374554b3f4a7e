# EXISTS ran a volatile subquery in its select list

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of [an earlier fix](volatile-subquery-was-dropped.md): `small_regressions.py`. `EXISTS (SELECT (SELECT nextval('z')) FROM u)` drew a value.

**Cause.** Such a subquery is now kept though nothing reads it, and a simple EXISTS did not know it for an effect.

**Fix.** It asks `Expr::must_run` too.

**Test.** The scenario `unread-subqueries.txt`.

**Cost.** None.
