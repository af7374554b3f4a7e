# An increment judged an AFTER trigger before the one ahead of it had run

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found that a trigger under `IF current_setting(...)` was skipped, though an earlier trigger had changed that setting. No release had it.

**Cause.** The IF became a test that is made before the increment, and so before the earlier trigger's call.

**Fix.** Behind a call, no trigger's body is followed. It is called too, or else the row is locked. Its WHEN is still judged beforehand, as in PostgreSQL.

**Cost.** An AFTER trigger that tests the sum in an IF locks the row if it follows one that runs a statement.

**Test.** `alone/increments-between-after-triggers.txt`.
