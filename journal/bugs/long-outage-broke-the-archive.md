# An outage of over 30 s started a new folder

Area: backups. Kind: stop. Outcome: fixed.

Found by an independent test of backups, whose script was not kept. With two of three stores down for 40 s, `backup --follow` ended its folder, though no node had restarted.
A standby then stood still until it had compared all rows, and the time in between could not be restored. Pausing all stores or all nodes did the same, and so did losing a log's stores among six.

**Cause.** The backup renewed its holds on the logs only once it had a mark, which a cluster that can't commit does not give. They lapse after 30 s, and a node counted the time in which it had no lease.

**Fix.** The backup renews them every five seconds while it waits for a segment. That can't help while no store names the members, or the nodes are paused. So a hold also ages only while its node has a lease.

**Test.** `gaps::the_archive_outlasts_an_outage_that_is_longer_than_a_hold`. All its five cases failed before.

**Cost.** The holds of a backup that has died last longer, by any time without a lease.
