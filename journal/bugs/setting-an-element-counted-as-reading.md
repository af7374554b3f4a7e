# To set an element of a column counted as reading it

Area: privileges. Kind: wrong. Outcome: fixed.

Newly found. `UPDATE t SET items[2] = 5` asked for SELECT, and passed over the rows that only a policy for SELECT hides.

**Cause.** What a statement reads was taken from its plan, which builds the new value from the old.

**Fix.** Such a column counts only if the statement also names it.

**Test.** `rights-not-needed.sql` in the differential scripts.
