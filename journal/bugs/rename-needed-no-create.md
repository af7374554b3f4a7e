# RENAME asked for no right to create the new name

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/rename_needs_no_create.py`. A role named its schema after the superuser, whose path then found it
first.

**Cause.** Only ownership was checked.

**Fix.** A new name needs CREATE on its schema, or for a schema on the database.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
