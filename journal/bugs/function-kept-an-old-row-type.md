# A function that took a table's row read the columns as they once were

Area: names. Kind: wrong. Outcome: fixed.

Shown by `names/function_keeps_an_old_row_type.py`. After a column was replaced, it read the neighbour.

**Cause.** The parameter held a copy of the row type, which ALTER TABLE never updated.

**Fix.** Row types are linked to their tables when the catalog is read, and after each step of DDL.

**Test.** `following.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
