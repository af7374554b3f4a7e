# Work that ran as an owner was bound with a superuser's rights

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/bound_with_superusers_rights.py`. REFRESH read past policies and REVOKE, and ADD COLUMN called a
function that the role could not.

**Cause.** Privileges are checked at binding, which came before the change of role, or used the first role.

**Fix.** Whatever is going to run is bound after the change of role, in the connection's own environment. A new column's
default is bound as the statement's role, as in PostgreSQL.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
