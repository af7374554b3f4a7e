# An expression with a literal was not recognised in GROUP BY or ORDER BY

Area: fast-paths. Kind: wrong. Outcome: fixed.

Newly found, by comparing simple queries with PostgreSQL's. `SELECT d, date_trunc('year', d) ... GROUP BY GROUPING SETS ((d), (date_trunc('year', d)))`
gave the year in the rows of the days, and NULL in those of the years. `SELECT random() * 100 ... ORDER BY random() * 100` was not sorted.

**Cause.** Literals were lifted out of the select list, but not out of the clauses that are matched against it, so the two no longer looked the
same. Mostly the template then failed to bind, and the query was taken as written. It did not if the column was grouped too, or nothing was.

**Fix.** In a statement that groups, orders or has DISTINCT ON, nothing is lifted out of a select list. The FROM of IS DISTINCT FROM no longer ends one.

**Test.** The end of `alone/shortcuts.txt`, which PostgreSQL plays too, and which failed before.

**Cost.** Such queries share a plan only if their select lists have the same literals.
