# A table's owner could add an index without CREATE on its schema

Area: privileges. Kind: security. Outcome: fixed.

Newly found. The generated comparison of rights found it. A primary key or UNIQUE took a name there in the same way.

**Cause.** The right was checked where a statement names a schema, and an index takes its table's.

**Fix.** It is checked wherever a relation's name is taken.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
