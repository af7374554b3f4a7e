# After a rename, DDL missed another connection's temporary view

Area: statements. Kind: wrong. Outcome: fixed.

One connection had a temporary view. Another renamed the table, its schema or the column, and could then drop that column without CASCADE, which
dropped the view, or change its type, which changed the view's. A column that took the old name could not be dropped.

**Cause.** The register has a view's text as it was spelled, and only its own connection respells that, when it next works. DDL bound the old
text in the present catalog, where it meant something else or nothing.

**Fix.** If an object's texts may name columns, its row in the register also has the definitions that it rests on, and DDL binds it against those.
That makes the commit of CREATE TEMP VIEW larger by those definitions.

**Test.** `together/temporary-views-and-renames.txt`, which PostgreSQL plays too.
