# A node that outlasted its stores opened a site that had been replaced

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. The node took writes as soon as the stores were back, and cleared the others.

**Cause.** A clearance was obtained once, at the start, and never lapsed.

**Fix.** It lapses after 3 s without a lease, or 20 s around a rollout. A peer that kept its own gives it back. Otherwise the node begins an epoch, and waits for the backup's word about that.

**Test.** `two_writers::a_node_that_outlasts_its_stores_...`; the safeguard `Lapse` of the model.

**Cost.** After a standstill of 3 s, a paired site writes only once its backup has stored a segment. A failover that fits into a shorter one is seen only by the backup.
