# A new process adopted another cluster with the same secret

Area: stores. Kind: wrong. Outcome: fixed.

Two of three listed stores were down, and a store of another cluster had the third's address. A node served that cluster's rows, a new store joined it, and commands acted on it.

**Cause.** Only the stores that answered had a vote. And a node that had found its cluster still asked each listed address for a lease, and took the cluster of the first answer.

**Fix.** Their cluster must also know most of the list, and a store hangs up on another cluster's node. `--cluster` names the one that is meant, and no other is then taken ([the options](../one-cluster.md)).

Tests: in cluster `other_clusters`, `a_foreign_store_that_answers_alone_is_not_taken_for_the_cluster` and `a_named_cluster_is_the_only_one_that_is_taken`. Cost: a list that is mostly unknown to its cluster needs the flag.
