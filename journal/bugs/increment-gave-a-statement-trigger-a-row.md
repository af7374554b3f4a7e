# An increment gave a trigger for the statement the row's NEW and OLD

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found such a trigger skipped under `IF NEW.n <> OLD.n THEN RETURN`, where both are null. No release had it.

**Cause.** The planner followed its body as it does that of a trigger for each row.

**Fix.** Its body is never followed. It is called, or else the row is locked.

**Test.** `alone/increments-under-a-statement-trigger.txt`.
