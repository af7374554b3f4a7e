# A restarted node joined another cluster

Area: stores. Kind: wrong. Outcome: fixed.

A tester put a rehearsal's stores at the ledger's addresses, and restarted a node. It served the rehearsal's rows.

**Cause.** A node keeps nothing on disk, so only `--cluster` can tell it. `up` did not give that, and the units ran without it.

**Fix.** `up` asks its stores for the id before it starts a node. The units of a node, a backup and a standby don't start without it. A node that is started by hand without the flag still can't know, which the README has as a limit.

Test: cluster `a_node_of_up_or_of_the_units_refuses_a_cluster_that_has_taken_its_addresses`. Cost: `up` starts nodes only once a store answers.
