# A rollout left a paired site read-only while its backup was away

Area: backups. Kind: promise. Outcome: fixed.

Found by a second engineer's trial of the switchover, before it was on.

**Cause.** All nodes were new processes, as after a full stop, and so waited for the backup to clear them.

**Fix.** A node passes its clearance on to the program that it becomes.

Test: cluster `switchovers::a_rollout_is_no_full_stop`. Cost: none.
