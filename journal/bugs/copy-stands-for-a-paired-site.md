# A copy of a paired site's disks could act as that site

Area: backups. Kind: promise. Outcome: fixed.

Found by a second engineer's trial of the switchover, before it was on. A standby and its copy were both promoted without consent. A drill on the copy deposed production, and `--retire` on a copy deleted the original's file.

**Cause.** A site was known by its cluster's id, which a copy shares.

**Fix.** A pairing has its stores' fingerprints, and a copy is refused the place. A claim has a random token that its cluster has committed, so even a copy that can't be told does not take it for its own.

Test: cluster `switchovers::a_copy_of_a_sites_disks_does_not_stand_for_it`. Cost: one more commit in a promotion.
