# ROWS FROM refused a set of `void`

Area: statements. Kind: promise. Outcome: fixed.

Found by a test of [an earlier fix](volatile-subquery-was-dropped.md): `small_regressions.py`. Beside a lateral call it got 42704.

**Cause.** `called_once` keeps a set as an array, and `void` has none.

**Fix.** Such a call is left as it is.

**Test.** The scenario `unread-subqueries.txt`.

**Cost.** As in `69d893fa`, it runs again whenever its neighbour does.
