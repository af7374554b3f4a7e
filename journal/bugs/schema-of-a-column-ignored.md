# The schema in a column's name was ignored, so a DELETE removed every row

Area: names. Kind: loss. Outcome: fixed.

Shown by `names/schema_of_column_ignored.py`. `archive.entries.id = live.entries.id` compared a column with itself.

**Cause.** An item of FROM had only a name, and every lookup took the last part of the qualifier.

**Fix.** An item without an alias knows its schema, and `find_item`, the one place that looks an item up, matches the
qualifier in full. Two tables of one name may now stand in one FROM, as in PostgreSQL.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
