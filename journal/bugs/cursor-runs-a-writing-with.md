# DECLARE CURSOR accepted a WITH that writes

Area: large-transactions. Kind: wrong. Outcome: fixed.

The review of large statements saw it. PostgreSQL gives 0A000.

**Cause.** Nothing asked.

**Fix.** DECLARE refuses a plan that changes rows.

**Test.** `a_cursor_may_not_write` in the cluster tests.

**Cost.** None.
