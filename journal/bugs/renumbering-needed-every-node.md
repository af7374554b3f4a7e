# `promote` still had to reach every node, to renumber it

Area: backups. Kind: stop. Outcome: fixed.

A test of [the first fix](promote-needed-every-node.md) found it, with `copies/promote_still_needs_to_reach_every_node.py`. The command failed after a minute.

**Cause.** Only the order to end sessions was passed on by another member, and not that to join again.

**Fix.** Both go through `Operator::order`.

**Test.** `standby_sessions::a_promotion_renumbers_a_node_that_only_the_command_cannot_reach`.

**Cost.** None.
