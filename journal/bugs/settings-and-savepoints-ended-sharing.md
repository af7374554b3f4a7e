# A setting or a savepoint ended the sharing of a hot row

Area: fast-paths. Kind: promise. Outcome: fixed.

A tester found that a pipeline which begins with `SELECT set_config(...)` had a sixtieth of its twin's rate. So had one with a SAVEPOINT, or a SET after its first query.

**Cause.** Each made the attempt final, so that all later statements took their locks one by one. A second run already put back settings and savepoints.

**Fix.** They stay within the attempt. A second run now also forgets the names that the first made known, since `current_setting(name, true)` shows those.
A transaction that a SAVEPOINT or a NOTIFY has begun starts to speculate at its first query. Settings that say how locks are awaited still make it final,
and so does the RELEASE of a savepoint from before the rerun point.

**Tests.** `protocol/trips.rs::what_a_second_run_takes_back_costs_no_request`, `alone/settings-in-second-runs.txt`, `queueing/timeouts-of-assumed-locks.txt`.
