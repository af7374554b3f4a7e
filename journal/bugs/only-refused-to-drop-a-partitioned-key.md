# `pg_restore --clean` could not drop a partitioned table's keys

Area: moving. Kind: promise. Outcome: fixed.

A lead of the review of `69d893fa`. It has no script.

**Cause.** `ALTER TABLE ONLY ... DROP CONSTRAINT` was refused for any constraint. PostgreSQL 15 refuses it only for a CHECK.

**Fix.** Keys and foreign keys are dropped with their partitions' copies.

**Cost.** None.

**Test.** `moving::a_partitioned_tables_keys_are_dropped_as_pg_restore_cleans_them`.
