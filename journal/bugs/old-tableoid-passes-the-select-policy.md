# `RETURNING old.tableoid` changed rows that the SELECT policy hides

Area: large-transactions. Kind: wrong. Outcome: fixed.

The review of large statements saw it: UPDATE 2, where PostgreSQL 18 changes one row.

**Cause.** That expression reads no column, and only a column counted as a read of the table.

**Fix.** Any use of the old or the new row counts.

**Test.** The end of `newer/features.sql` in the differential crate.

**Cost.** None.
