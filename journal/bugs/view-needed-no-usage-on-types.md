# A view could have columns of a type that its maker may not use

Area: privileges. Kind: security. Outcome: fixed.

Newly found. The generated comparison of rights found it.

**Cause.** Only tables checked USAGE on their columns' types.

**Fix.** Views do too.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
