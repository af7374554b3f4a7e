# A policy's WITH CHECK was tried after the row was written

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/policy_check_sees_own_write.py`, `privileges/row_security_is_checked_too_late.py`. A user promoted
itself, and a duplicate key told of another tenant's rows.

**Cause.** The test was a filter above the write.

**Fix.** It is part of the write (`RowPolicy`): after the BEFORE triggers and generated columns, and before constraints,
conflicts and locks of keys. A row that moves is tested after its new partition's triggers.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build. The older
`row-security.sql` had tested next to nothing: its roles lacked USAGE on its schema, so both sides answered 42P01. They
now have it.

An INSERT of many rows under a policy locks its keys one by one, where it locked them together.
