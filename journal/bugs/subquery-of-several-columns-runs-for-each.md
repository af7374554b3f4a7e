# In ON CONFLICT and MERGE, `SET (a, b) = (SELECT ...)` ran its subquery once for each column

Area: statements. Kind: wrong. Outcome: fixed.

If it was volatile, the columns came from different rows, and its effects were doubled. Only UPDATE computed it
beforehand. Now all three do.

A sibling: EXISTS computed its select list, where PostgreSQL drops that of a simple query. Its effects are now left
out in the same cases.

**Test.** The end of `crates/sql/pgwire/tests/scenarios/alone/order-of-effects.txt`.
