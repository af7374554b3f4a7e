# A bare `tableoid` was that of the query's first table

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the fixes for hidden values: `answers/ambiguous_tableoid_is_answered.py`. It should have failed with 42702. Valid queries got the wrong table's too: in a join's condition,
beside a join or a system view, and where a subquery had a column of that name.

**Cause.** It was not looked for by the rules for columns.

**Fix.** It is, also in the queries around. Joins, system views and `excluded` have none. Where those rules find none or two, a stored definition keeps its first table's, so that old views still run.

**Cost.** A query that relied on the first table gets PostgreSQL's error.

**Test.** The scenario `whose-tableoid.txt`.
