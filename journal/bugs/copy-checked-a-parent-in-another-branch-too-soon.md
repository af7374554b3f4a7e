# COPY checked a parent in another branch of its table too soon

Area: bulk. Kind: promise. Outcome: fixed.

`large-statements/copy_checks_a_parent_in_another_branch_too_soon.py`, from the review of `69d893fa`: a valid COPY of over 12 MB got 23503.

**Cause.** Each part's foreign keys are checked by themselves, unless the statement writes a parent. That test missed partitioned tables below the named one.

**Fix.** It counts every partitioned table of the layout.

**Test.** `a_long_copy_may_bring_a_parent_last` in the cluster tests' `ddl_in_mid_write.rs`, which failed before the fix.

**Cost.** Such a table is written by one thread.
