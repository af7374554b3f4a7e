# DDL ran on temporary tables that were lost with their node

Area: bulk. Kind: wrong. Outcome: fixed.

Listed without a script, and reproduced: after its node had been evicted and had rejoined, a connection built an index on its temporary
table.

**Cause.** Only a statement with a plan checked that the tables' keeper was still this node.

**Fix.** DDL and COPY begin with the same check (`Ddl::begin`).

**Test.** `ddl_ends_a_connection_whose_temporary_tables_were_lost` among the cluster tests of `bulk_steps.rs`, which failed before the fix.
