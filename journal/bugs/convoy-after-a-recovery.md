# After a recovery or DDL at full load, some commits waited up to a second for hot rows

Area: fast-paths. Kind: promise. Outcome: fixed.

A log of slow requests showed it: after the cluster had opened, ordinary locks were granted at 200 a second, and hundreds of commits ended together behind the last.

**Cause.** A recovery raises the schema's version, as DDL does, so every commit in flight runs again. One that had waited for 20 ms kept ordinary locks for that run, so as not to lose its place in a queue.
After a recovery all have waited so long, though in no queue. Their increments of the fee accounts then went one at a time.

**Fix.** Only a wait in a lock's queue earns a place.

**Test.** `a_commit_that_has_waited_only_for_a_recovery...` in node's `survivors.rs`.
