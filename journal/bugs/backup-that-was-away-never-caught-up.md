# A backup that was away never caught up

Area: backups. Kind: promise. Outcome: fixed.

Found by a tester. After an absence of 10 s under a steady load, with round trips of 100 ms, the backup fell ever further behind, until commits stopped. A burst of 80 MB a second broke the archive with the spool nearly empty.

**Cause.** The spool was written and read in single file, and the scribe rested between batches. Nothing bounded one reading of the logs. And batches came faster than segments, so a backup could not leave the spool.

**Fix.** [Both ways are pipelined, within a budget.](../catching-up.md) Over half the spool's budget, large commits waited until the backup was below that again. They now get a batch for every three segments.

Tests: `spool::a_backlog_with_a_dead_nodes_log_is_spooled_once_and_shipped_in_parts`, and those of `commits/harvest.rs` and `node/spool/pace.rs`. None of them measures a rate.
Cost: while a backup is catching up, the logs keep up to 10 s of commits in place of 0.5 s, unless one grows long. A death replays those.
