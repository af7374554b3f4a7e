# After an upgrade, a restart made the nodes run release 0.6, and the cluster stayed down

Area: operations. Kind: stop. Outcome: left.

A tester rolled a cluster out from 0.6, added a store and a node, ran `tidepool upgrade`, and then `down` and `up` in a loop. It showed in four runs of four, with stores that stalled for milliseconds, and once without.

**Cause (read).** `apply` in the control plane's `storage.rs` publishes each state of a replay. `other_build` in `node/succession.rs` acts on one from before the rollout. Release 0.6 can't reach stores in format 17, so it never hears better.

One such node logged that it had joined. Whether it can do harm there was not checked. With 0.6's program deleted after the upgrade, twenty restarts passed.
