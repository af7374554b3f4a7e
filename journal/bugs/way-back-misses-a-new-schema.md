# The way back missed the tables of a new schema

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`: `moving/way_back_misses_a_new_schema.py`, `moving/go_back_loses_a_table_that_changed_its_schema.py`.
A table that was created in a new schema was never followed. One that moved there was no longer followed, and `go-back` succeeded without its commits.

**Cause.** The publication listed the schemas of the cutover's moment, to keep the import's own records out. `go-back` asked only PostgreSQL what was followed, and compared no large table.

**Fix.** The publication is FOR ALL TABLES, and the import's records are made unlogged. `go-back` asks both sides, also for columns and parents, and compares every table. `--accept-loss` names the tables that the subscription did not have.

**Test.** `cluster/way_back.rs::the_manuals_schema_changes_work_between_payments`, `cluster/way_back.rs::a_table_that_is_no_longer_published_is_named_before_anything_is_closed`.

**Cost.** A write to a table that PostgreSQL lacks now stops the subscription in a new schema too, until the table is created there.
