# After a label was renamed, a partition took other rows than its bound said

Area: names. Kind: loss. Outcome: fixed.

Shown by `names/partition_key_keeps_an_old_enum.py`. Dropping the partition then destroyed them.

**Cause.** `Object::types_mut` left out the partition key, so it kept a copy of the enum as it had been.

**Fix.** The key is linked to its type like any column.

**Test.** `following.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
