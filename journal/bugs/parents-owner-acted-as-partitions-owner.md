# A parent's owner ran its code as the owner of a partition

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/parents_owner_acts_as_partitions_owner.py`. One ALTER TABLE made it a superuser.

**Cause.** The statement descended without checking owners, and each partition is rewritten as its owner.

**Fix.** A change of columns or constraints needs ownership of every partition. And `as_owner` itself refuses to act for
a table that calls users' functions unless the role owns it, which also stops CREATE INDEX and REINDEX on the parent.
That is stricter than PostgreSQL 15.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build. And
`cluster/privileges.rs::an_index_on_a_parent_does_not_run_as_the_owner_of_a_partition`.
