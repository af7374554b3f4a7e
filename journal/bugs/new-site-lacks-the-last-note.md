# After a switchover, the new site's backup could be refused its place

Area: backups. Kind: promise. Outcome: fixed.

The test that kills at each step failed once on a crowded machine: after a node's death in one step-down, the new site's backup never answered again. The cause is inferred from the stores' epochs, since the tool's log was not kept.
Killing a node in each step-down then gave the refusal twice in 36 pairs of sites, and never in 57 with the fix. That is too rare to prove the fix.

**Cause.** The last segment's note was committed after a recovery, in a later epoch than the segment's end. The new site moved only above that end, so it seemed to lack the note.

**Fix.** It moves above the note too, and 64 epochs further.

Test: cluster `switchovers::the_new_site_leaves_room_for_the_old_ones_last_epochs`, which checks the margin and does not stage the race. Cost: 64 epochs for each switchover.
