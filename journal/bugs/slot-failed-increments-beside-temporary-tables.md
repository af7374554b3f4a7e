# A slot failed shared increments beside temporary tables

Area: fast-paths. Kind: promise. Outcome: fixed.

A tester found it. With a slot, the COMMIT of a deferred increment got 40001 from DDL on any table, if its session had a temporary table.

**Cause.** The commit relies on its tables' publications staying as they are. A session with definitions of its own relied on the whole database for that, and could not run again.

**Fix.** Such a session relies on just what the comparison asks of the catalog.

**Test.** `feed::waiters::a_shared_increment_beside_a_temporary_table_minds_only_its_own_tables_definitions`.

**Cost.** Its commit describes each incremented table twice.
