# DDL asked for rights that PostgreSQL does not

Area: privileges. Kind: wrong. Outcome: fixed.

Newly found. All of these failed with 42501, and all but the last two only since other holes were closed.

- RENAME CONSTRAINT, ADD CONSTRAINT USING INDEX and ATTACH PARTITION asked for CREATE on the schema, as whatever named an index did.
- A plain index on a parent asked for ownership of each partition that had a domain or called any function. Now only the new index counts.
- A foreign key on a parent asked for ownership of each partition. Now it does so only if the partition has code that an action would run.
- ALTER TABLE ran its own USING or DEFAULT as the table's owner, so a superuser's migration could not read its own tables. The table's
  checks and indexes still run as the owner.
- The owner of a schema could not drop what others had made in it.

Renaming a type still needs CREATE, unlike in PostgreSQL: the new name could hide a type that others use.

**Test.** `rights-not-needed.sql` in the differential scripts.
