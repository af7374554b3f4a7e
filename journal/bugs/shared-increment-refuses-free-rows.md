# NOWAIT and SKIP LOCKED failed for a shared increment that they did not need

Area: fast-paths. Kind: promise. Outcome: fixed.

A test of [an earlier fix](nowait-waits-for-deferred-increments.md) found it, `skip_locked_fails_after_a_deferred_increment.py`: 55P03 for SKIP LOCKED with any
STABLE function, and for NOWAIT of a free row of a partitioned table.

**Cause.** A function must not miss a skipped row, so a view that had once been lent failed for it, even in the statement's own scan. And a statement that locks
its reservations before its snapshot failed for any of them, whether or not it would read that row.

**Fix.** Only a borrowed handle of the view fails. NOWAIT skips busy reservations before its snapshot, and fails when it comes to one.

**Test.** `needless_refusals.rs` in the cluster tests. **Cost.** A NOWAIT that fails asks once more.
