# RETURNING showed a view's computed column to a role that could only insert

Area: privileges. Kind: security. Outcome: fixed.

Newly found. `INSERT INTO v ... RETURNING total` gave the result of the view's subquery.

**Cause.** SELECT was asked for only if the plan read a column of the table.

**Fix.** It is asked for whenever the statement names any column of the view, and at every level below.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
