# A volatile subquery that reads no outer row was dropped, or ran twice

Area: statements. Kind: wrong. Outcome: fixed.

A lead of the review of `69d893fa`. `SELECT count(*) FROM (SELECT (SELECT pay())) s` did not pay, and in a WITH query that is NOT MATERIALIZED it paid for each reader.

**Cause.** It counts as STABLE, since it has one value throughout a statement.

**Fix.** `Expr::must_run` tells it apart, and both rewrites ask that. A sibling lay under an excuse of the regression replay:
a volatile call in ROWS FROM ran again whenever its neighbour did. It is now such a subquery, unless it gives a set of arrays or of `void`, or has a column definition list.

**Test.** The scenario `unread-subqueries.txt`.

**Cost.** None.
