# `promote` and `standby` had to reach every node

Area: backups. Kind: stop. Outcome: fixed.

A test of [the fix for stale sessions](../one-cluster.md) found it, with `copies/promote_needs_to_reach_every_node.py`. It was in no release.

**Cause.** The command itself told each member to end its stale sessions, and a sound member that it could not reach was never evicted.

**Fix.** Another member passes the request on.

**Test.** `standby_sessions::a_promotion_ends_the_sessions_of_a_node_that_only_the_command_cannot_reach`.

**Cost.** If the way to that node drops packets, the command first waits for it.
