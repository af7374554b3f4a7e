# SESSION_USER in DDL meant the current role

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/session_user_means_current_user.py`. A function for changing one's own password changed its
owner's.

**Cause.** `role_for` took every keyword for the current role.

**Fix.** It asks the connection. The session's role can also no longer be dropped or renamed from under it.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
