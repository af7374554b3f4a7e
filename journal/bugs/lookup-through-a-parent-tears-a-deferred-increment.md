# A lookup through a partitioned table got 40001 after a deferred increment of that row

Area: fast-paths. Kind: promise. Outcome: fixed.

A partition has `increments = deferred`. A transaction adds to a row of it, and then reads that row by its key through the parent, while another's increment commits.

**Cause.** A statement turns its deferred increments into locks before it takes its snapshot. A lookup was exempt, as it takes none. One through a parent does, to check the partitions.

**Fix.** Only a lookup in a plain table is exempt (`plan/moment.rs`).

**Test.** `declared_increments::a_row_is_read_through_its_parent_after_an_increment`.
