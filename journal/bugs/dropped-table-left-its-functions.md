# DROP TABLE left behind a function that took the table's row

Area: names. Kind: wrong. Outcome: fixed.

Newly found. PostgreSQL answers 2BP01.

**Cause.** A row type was not counted among what a function depends on.

**Fix.** It is, so the DROP needs CASCADE.

**Test.** `following.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
