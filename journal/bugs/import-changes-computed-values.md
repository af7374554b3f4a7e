# An import changed generated values, and left materialized views out of date

Area: moving. Kind: wrong. Outcome: fixed.

Newly found. A stored generated column got what its function gives now, and the checksums still matched. With `--follow`, a materialized view had the rows of when the indexes were built, though the import said that it would be empty.

**Cause.** Checksums covered only the columns that were sent. A dump has REFRESH among the indexes.

**Fix.** Generated columns are compared too, which costs a plain import a second read of those tables. (Not those of a table with a role's function in an index or a check, which is read only by a plain COPY.)
Materialized views are computed last, in the database's time zone, which lengthens the cutover.

**Test.** In `cluster/import_differences.rs`: `a_generated_value_that_would_change_stops_the_import`, `a_materialized_view_is_as_of_the_cutover`.
