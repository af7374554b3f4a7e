# A standby went on in a cluster that was made anew or put back

Area: backups. Kind: loss. Outcome: fixed.

Found by the test of the operator's tools, as `standby_goes_on_in_a_new_cluster.py`. `promote` claimed every commit, and the cluster had no tables, or lacked 100 payments.

**Cause.** The command kept its position in memory. A node took any turn with a higher number than its lane had, for any cluster.

**Fix.** Questions name their cluster, and turns name the turns that they rest on ([the design](../one-cluster.md)). The command fails, and its next run starts from what the cluster has.

Test: `other_clusters::a_standby_does_not_go_on_in_a_new_cluster` and `a_standby_does_not_go_on_in_a_cluster_that_was_put_back`.

**Cost.** One more read for each turn.
