# A cold start on two bad disks served before a witness that was in service

Area: stores. Kind: loss. Outcome: fixed.

`cold_start_serves_without_commits_before_its_witness.py`, from a test of the fixes to the stores. Three of four stores served without acknowledged commits until the fourth started. No release had this rule.

**Cause.** [A fix for a wait](cold-start-waits-for-a-dead-store.md) let a second disk vouch for the first. But that was a hung store's, and the first had been put back to before it was written off. Neither knew that the fourth had returned.

**Fix.** That fix is undone. Beside a lost disk, a cold start waits for every witness again, and so does the control plane.

Tests: the store's `late_evidence::a_cold_start_beside_a_lost_disk_waits_for_a_witness_that_was_away`, from which that fix had taken just this case, and the last in cluster `missing_stores`. Cost: the wait is back.
