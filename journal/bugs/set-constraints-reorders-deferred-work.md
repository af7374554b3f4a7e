# SET CONSTRAINTS did deferred work out of order

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the write path: `set_constraints_reorders_deferred_work.py`. A named trigger fired partition by partition, so running balances committed wrong. ALL checked a key before the earlier
trigger that mended it. Inside a trigger, IMMEDIATE fired all later ones in reverse or gave 54001, and DEFERRED was ignored.

**Cause.** Checks and firings were two lists, each constraint was worked off by itself, and a nested call took what its caller was about to do.

**Fix.** One queue (`catalog/src/deferral.rs`). SET CONSTRAINTS notes all its choices, claims what is then due, and does that in order.
A statement hands over its own deferred work when its writes end, as in PostgreSQL.

**Cost.** Checks share a round trip only while no firing lies between them.

**Test.** `pgwire/tests/scenarios/alone/order-of-deferred-work.txt`.
