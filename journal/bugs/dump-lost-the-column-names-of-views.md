# A dump gave a view's columns the names that its query would have

Area: moving. Kind: wrong. Outcome: fixed.

Shown by `moving/dump_loses_the_column_names_of_views.py`. The list of `CREATE VIEW v (a, b)` was lost, as was RENAME
COLUMN.

**Cause.** `pg_get_viewdef` printed the query alone.

**Fix.** It gives each output the view's name for it.

**Test.** `following.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
