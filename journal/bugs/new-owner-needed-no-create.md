# A schema or database could be given away without the right to create one

Area: privileges. Kind: security. Outcome: fixed.

Listed without a script.

**Cause.** Only objects that lie in a schema were checked.

**Fix.** ALTER SCHEMA ... OWNER needs CREATE on the database, and ALTER DATABASE ... OWNER needs CREATEDB.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build. And
`cluster/privileges.rs::a_database_is_given_away_only_by_one_who_may_create_it`.
