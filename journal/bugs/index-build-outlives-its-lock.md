# An online index build that had lost its table lock made a valid index without rows

Area: bulk. Kind: wrong. Outcome: fixed.

`bulk/index_build_outlives_its_lock.py`: during a lapse of the builder's lease, a COPY moved the table to new trees. The build filled the
old index, and declared the new one ready.

**Cause.** A step's own transaction only reads, so its commit asked the engine nothing.

**Fix.** A step vouches for its locks after its last write. If they are gone it runs again, sees the new trees, and starts over. The last
step need not compare trees: whoever moves the table after a step that held its lock to the end copies or rebuilds a complete index.

**Test.** `an_index_build_that_has_lost_its_table_lock_leaves_no_valid_index_without_rows` among the cluster tests of `bulk_steps.rs`, which
failed before the fix.
