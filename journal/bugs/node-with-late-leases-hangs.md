# A node whose grants came too late answered no one, and kept its locks

Area: hangs. Kind: stop. Outcome: fixed.

`stalls/node_with_late_leases_hangs_and_keeps_its_locks.py`, from the review of `69d893fa`. A node 300 ms from the stores gave no answer and no 57P03, and was never evicted. Its locks held up all other nodes.

**Cause.** Each grant had run out when it came, yet moved the end of the lease on, from which the 1.5 s of grace are counted. The voters heard every renewal, and knew nothing of what became of their grants.

**Fix.** A grant that took over 230 ms does not count. A node that has had no lease for a second reports that it has lost the stores, whatever the reason. So the rule for lost logs applies: it is evicted
if another node is prompt, which now takes a lease, and not if all fare alike. Every answer of a keeper echoes the request's time, so a node that is too far does not apply again, and says why.

Letting the node surrender by itself would have been simpler, but an outage of the control plane would then have evicted everyone.

Tests: cluster `late_leases`, and two scenarios of `tidepool-membership` about late grants. The cost: a round trip of 230 to 250 ms, which left a lease for under half of the time, now leaves none.
