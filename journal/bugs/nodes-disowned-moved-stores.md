# Nodes disowned a cluster of which two stores had moved

Area: operations. Kind: stop. Outcome: fixed.

A tester moved two stores of three, and left the nodes their old list and no `--cluster`. After a rollout no node started.

**Cause.** A cluster must have had most of the listed addresses, but the map forgets the address that a store has left.

**Fix.** A store keeps all its former addresses in its directory, and tells them in its status. A process that can't prove its cluster from the listed stores asks their other members. It takes no map and no route from those answers, since a copy's map leads to the original.

Test: cluster `a_node_takes_a_cluster_of_whose_listed_stores_two_have_moved_and_moved_again`.
Cost: a file `earlier-addresses`, which release 0.6 ignores. A moved store that loses its disk forgets where it was, and `--cluster` is then needed.
