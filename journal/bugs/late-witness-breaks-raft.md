# After two old disks, a late store's Raft log conflicted with the others'

Area: stores. Kind: stop. Outcome: fixed.

From a reading of the fixes to the stores. Two voters went on from old logs. A third came later, with committed entries and votes that they had forgotten, and Raft failed an assertion.

**Cause.** A boot took the most recent log and the highest vote of all, its own included.

**Fix.** If a quorum already runs, a boot takes only the records of those that run and of their voters, as it would on an empty disk. Logs and pages still notice the loss, and stop.
`accept-loss` for bad disks now always skips epochs and incarnations, since some may have been forgotten.

Test: `a_late_store_whose_log_has_outgrown_that_of_two_old_disks_takes_theirs` in the control plane's `voters`. Cost: none.
