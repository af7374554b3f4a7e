# The status counted a successor that needed both of its peers

Area: stores. Kind: promise. Outcome: fixed.

A lead of the review of `69d893fa`, which the operator's drills in the stores' tests then showed. The former holder or the successor had restarted in a handover.
The status said that a store could be lost, and losing one stopped the cluster.

**Cause.** It counted a successor whenever the former holder answered. But only one that inherits can do without a peer.

**Fix.** Each lane says which slices it can still pass on or inherit, and a seat in a handover counts only if both stores say so (`store/src/outlook.rs`).

Test: the store's `operator::a_store_can_be_lost_when_the_status_says_so`. Cost: a field in a store's status.
