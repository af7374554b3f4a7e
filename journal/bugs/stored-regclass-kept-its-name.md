# A stored `regclass` showed the name that it had when it was written

Area: names. Kind: wrong. Outcome: fixed.

Shown by `names/stored_regclass_keeps_old_name.py`. After RENAME, a purge job emptied the table that had taken the name.

**Cause.** The field holds the oid and the name, and the name was shown.

**Fix.** The name is looked up whenever the value is turned into text. An object that is gone shows as its number. The
stored form is the same.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.

Showing such a value costs a lookup in the catalog.
