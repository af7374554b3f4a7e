# A listener on a node that was cut off stayed connected

Area: fast-paths. Kind: promise. Outcome: fixed.

Shown by `fast-paths/listener_outlives_its_node.py`.

**Cause.** Listeners were ended when the node's view lacked its old self, and a node that is cut off gets no view.

**Fix.** They are also ended once the node has had no lease for two seconds.

**Test.** `a_listener_on_a_node_that_is_cut_off_is_disconnected` in `cluster/shortcuts.rs`, which failed before.
