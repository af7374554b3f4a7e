# An ANALYZE of a whole database deadlocked with a migration

Area: snapshots. Kind: promise. Outcome: fixed.

Newly found: `differential::hand_written_statements_get_postgresqls_answers` failed once, with 40P01 for a bare ANALYZE beside the other scripts' DDL.
That run left no record of the circle, so the cause was found by reading.

**Cause.** It locks every table in one transaction, where PostgreSQL takes one for each. A migration that alters two tables in the other order closes a circle.

**Fix.** Outside a transaction block it passes over a table that DDL has locked, as PostgreSQL's autovacuum does. That table keeps its old `reltuples`, and the
planner samples it by itself. An ANALYZE that names its tables still waits, and keeps all their locks.

**Test.** `limits::analyzing_a_database_does_not_deadlock_with_a_migration` among the protocol's tests.
