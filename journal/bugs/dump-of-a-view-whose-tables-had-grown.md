# A view whose tables had grown was dumped as another view

Area: moving. Kind: wrong. Outcome: fixed.

Shown by `moving/dump_of_a_view_whose_tables_have_grown.py`. Restored, it showed another column, or was missing.

**Cause.** The view was bound against the old widths of its tables, which its printed text did not tell.

**Fix.** A view's text is respelled when its tables grow, so it is right as it stands. `pg_get_viewdef` does the same
for a view that an older build left behind.

**Test.** `following.sql` in the differential scripts, which differed from PostgreSQL there on the older build. The
generated definitions also restore every view from its printed form after each change.
