# A function in FROM ran for rows that an earlier LATERAL subquery dropped

Area: plans. Kind: wrong. Outcome: fixed.

A test of the fix of guarded calls found it, with `plans/lateral_guard_comes_after_the_payment.py`: ten payments were made for two rows.

**Cause.** Among LATERAL items the planner joined the cheapest first.

**Fix.** One with effects waits for those that are written before it.

**Test.** The end of the scenario `guarded-calls.txt`.

**Cost.** Such a query has fewer join orders.
