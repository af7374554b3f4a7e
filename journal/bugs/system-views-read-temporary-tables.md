# The system's views looked their tables up in the reader's path

Area: names. Kind: security. Outcome: fixed.

Shown by `names/system_view_reads_temp_tables.py`. A temporary `pg_roles` forged `enabled_roles`.

**Cause.** Their queries name the catalogs without a schema, and stored SQL used the reader's path.

**Fix.** All stored SQL is bound with a path of its own, which has only `pg_catalog`.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
