# CREATEROLE could set the password of a REPLICATION role

Area: privileges. Kind: security. Outcome: fixed.

Listed without a script.

**Cause.** Only the attribute itself was guarded.

**Fix.** Only a superuser alters such a role, but for its own password.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
