# A cold start beside a dead store stalled, if the wiped store was the quicker one

Area: stores. Kind: stop. Outcome: fixed.

From a new test of [cold starts](cold-start-waits-for-a-dead-store.md), which failed in both of its first runs. The whole store waited for the dead one, though it stood in for that.

**Cause.** A store takes its own word only while its peer says that it has lost data. With little to copy, the peer had caught up before it was asked the second time.
A peer that learned of its loss only after its first answer was never asked again.

**Fix.** A store that has recovered from one that stands in, stands in too. Its own disk was the bad one, so the other's word was good, which the model `standing_in` checks.
A peer whose heartbeat would let the boot go on is asked again.

Tests: the store's `write_off::two_stores_start_beside_a_dead_third_whichever_is_quicker`, and the next. Cost: none.
