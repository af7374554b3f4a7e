# A user's aggregate ignored its argument's collation

Area: statements. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `own_aggregate_ignores_the_collation.py`.

**Cause.** Its functions were bound without the collation of the call.

**Fix.** They get it.

**Test.** `scenarios/alone/names-in-calls.txt`, which PostgreSQL passes too.

**Cost.** None.
