# DDL read watched columns without a record

Area: access. Kind: security. Outcome: fixed.

A tester found that an owner could guess a watched column by adding a CHECK, with no OBJECT record. An index, a generated column, a USING clause, a key, a domain's constraint and a partition's bound did the same.

**Cause.** Only plans were searched for watched columns, and DDL goes through rows without one.

**Fix.** Each such pass first names the columns that it tries or computes from (`ddl/src/audit.rs`). A rewrite counts those of its indexes too, since it calls their functions again. Columns that it only copies have no record.

**Test.** `audit_trail::definitions_that_look_at_a_watched_column_are_recorded`.

**Cost.** Such DDL waits for its record, as a query does.
