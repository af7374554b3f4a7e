# An increment passed over the part of a trigger's condition that fails

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester got no error from `IF 1 / NEW.v > 0 OR NEW.n <> OLD.n` where `v` was 0. No release had it.

**Cause.** The planner knew the second part to be true, and folded the first away. It did the same with the other fields of two rows that differ in a sum.

**Fix.** A condition with any operation that may fail is not folded. If it has an AND or an OR, the row is locked.

**Cost.** So is the row under a condition that joins a call or a sum with another part, such as `TG_OP = 'UPDATE' AND NEW.n + 5 < 0`.

**Test.** `alone/increments-under-a-failing-condition.txt`.
