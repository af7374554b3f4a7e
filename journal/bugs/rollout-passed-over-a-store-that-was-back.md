# A rollout passed over a store that was silent when it began

Area: operations. Kind: promise. Outcome: fixed.

A tester paused a store for four seconds as a rollout began. The command waited for it, restarted the others, and ended with 0. That store went on serving with the old build.

**Cause.** It went by its first status alone.

**Fix.** It asks anew before each store, and once more after the nodes.

Test: `upgrades::a_store_that_was_silent_when_a_rollout_began_is_not_passed_over`.
