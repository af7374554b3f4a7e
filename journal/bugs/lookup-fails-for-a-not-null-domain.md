# A lookup that found nothing failed for a NOT NULL domain

Area: statements. Kind: promise. Outcome: fixed.

Found by the test of clients and pools: `lookup_fails_for_a_not_null_domain.py`.
`coalesce(limit_of(2), 0)` got 23502 if the function found no row, or was STRICT and got a null.

**Cause.** The result's domain was checked at the call.

**Fix.** The routine checks the value that its body returns, unless an SQL function's comes straight from a column of that domain.

**Test.** `scenarios/alone/domains-of-results.txt`, which PostgreSQL passes too.

**Cost.** None.
