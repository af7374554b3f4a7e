# An orderly stop and a promotion lost acknowledged commits

Area: backups. Kind: loss. Outcome: fixed.

The first site was stopped with `down`, or with SIGTERM to each node, while `backup --follow` ran. The promoted standby had 285 of 377 payments, and `promote` ended with 0.

**Cause.** The backup reads the logs through the nodes, once a second, and no node waited for it.

**Fix.** The backup tells every node how far it has stored. A node whose clients are gone takes a snapshot, and stays until the backup has passed that (`server/src/node/followers.rs`).
It does so even if others stay, since they may be stopping too. If it gives up it logs that, and `down` fails. The units stop in the order node, backup, store.

The first fix missed a stop just after a full restart, when the node had not yet heard of the backup, and one while a new series had no rows. Listening for a second still missed a backup that was held up. So the cluster stores that it is followed, and a backup without a base says that it has stored nothing.

**Not chosen.** Waiting for the hold on the logs to move. It also moves while segments only wait in the backup's memory.

**Cost.** A node takes about a third of a second longer to stop while a backup runs.

**Test.** `orderly_stops.rs`.
