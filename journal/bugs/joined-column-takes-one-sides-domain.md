# A joined column took one side's domain

Area: statements. Kind: promise. Outcome: fixed.

Found by a test of the fix for [views' domains](view-and-procedure-skip-a-domain.md): `answers/joined_column_takes_one_sides_domain.py`.
A view or a CREATE TABLE AS over a join with USING refused, with 23514, a value that only one side's domain forbids.

**Cause.** The merged column kept one side as its origin, and an origin lends its domain.

**Fix.** It has no origin if it lacks that side's domain. A view or table that was made before keeps the domain until it is made again.

**Test.** `scenarios/alone/domains-of-results.txt`, which PostgreSQL passes too.

**Cost.** None.
