# DROP took away what a definition still needed

Area: names. Kind: wrong. Outcome: fixed.

Newly found. A function or a collation could be dropped under a materialized view's index, which then could be neither read nor
refreshed. So could a partition key's collation, an identity's sequence that another default drew from, and an index that a view named.
DROP ROLE left the role's settings in each database.

**Cause.** Each was missing from the search for dependents.

**Fix.** They are searched too.

**Cost.** DROP TABLE goes through the catalog once more for each index.

**Test.** `dependents.sql` in the differential scripts, which also goes through a dump.
