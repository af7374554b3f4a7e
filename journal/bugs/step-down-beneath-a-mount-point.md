# A step-down stored its last segment beneath a mount point

Area: backups. Kind: promise. Outcome: fixed.

Found by a second engineer's trial of the switchover, before it was on. The place's volume was away, and the site became a standby all the same. Neither site could then be promoted without consent.

**Cause.** A backup waits ten seconds for its directory, and then writes on.

**Fix.** A paired site's write counts only if the site's own file is in the directory before and after it.

Test: cluster `switchovers::a_step_down_waits_for_a_volume_that_is_away`. Cost: a paired backup no longer mends a directory that has lost that file.
