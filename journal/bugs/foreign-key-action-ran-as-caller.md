# A foreign key's action ran the child's code as whoever changed the parent

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/foreign_key_action_runs_as_caller.py`. A role with REFERENCES got the rights of everyone who
deleted.

**Cause.** The action changed no role, and was bound as the first role.

**Fix.** It is bound and run as the child's owner. AFTER triggers fire as the caller, as in PostgreSQL 15.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.

Each parent row with an action costs two changes of role, about a microsecond each by estimate.
