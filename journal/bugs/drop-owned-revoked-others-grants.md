# DROP OWNED revoked what others had granted

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/drop_owned_revokes_for_group.py`. Any member of a group could strip it of all its privileges, and
of its policies.

**Cause.** Nothing asked who owned the objects.

**Fix.** It changes only objects that the caller owns, and warns of the others without locking them.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
