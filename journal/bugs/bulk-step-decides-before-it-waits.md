# COPY, LIKE and CREATE INDEX went by what they had read before they waited for DDL

Area: bulk. Kind: loss. Outcome: fixed.

`bulk/copy_decides_before_it_waits.py`: a COPY skipped a new constraint or trigger, loaded a retired table, or exported nothing.

**Cause.** Each looked the name up, and chose its way, before it had the table lock.

**Fix.** `Ddl::enter_relation` enters and looks again until the name stays the same. Both kinds of COPY and LIKE begin with it. An online
index build did look again, but not whether the table was now partitioned, and made an index on the parent alone.

**Test.** `a_bulk_step_that_has_waited_goes_by_what_it_then_finds` among the cluster tests of `bulk_steps.rs`, which failed before the fix.
