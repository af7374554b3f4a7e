# TRIGGER on a parent was enough to put a trigger on its partitions

Area: privileges. Kind: security. Outcome: fixed.

Listed without a script.

**Cause.** Copies were made without a check.

**Fix.** Each copy needs TRIGGER on its partition.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
