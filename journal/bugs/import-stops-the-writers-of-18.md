# An import made PostgreSQL 18 refuse updates

Area: moving. Kind: stop. Outcome: fixed.

`wrong/import_stops_the_writers_of_postgresql_18.py`.

**Cause.** 18 demands that the generated columns of a replica identity are published.

**Fix.** They are, and the stream drops them again. An import that fails now also says that its slot still holds the source's log, or that the source is still closed, and how to end that.

**Test.** In `cluster/import_differences.rs`: `generated_columns_are_followed_while_the_source_goes_on`.
