# A new partition got its parent's column grants

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/partition_copies_column_grants.py`. A role read the partition past the parent's policies, and after
REVOKE.

**Cause.** Columns were cloned whole.

**Fix.** A partition's columns start with no grants. Partitions that an older build made keep theirs, since they can't
be told from grants that were meant: `pg_attribute.attacl` shows them.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
