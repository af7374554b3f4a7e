# Two drains at once stopped the cluster

Area: operations. Kind: stop. Outcome: fixed.

Found by the test of the operator's tools, as `two_drains_stop_the_cluster.py`. Both succeeded, and both nodes exited.

**Cause.** The command looked for another node in an earlier status, where a node counts as leaving only once its clients have gone.

**Fix.** The node decides. It first stops counting as staying, and then asks the others whether one is. If both decline, the commands try again after a random pause.

Test: `drains::two_at_once_leave_a_node`.

**Cost.** `drain` also refuses while no other member answers. SIGTERM stops any node, as before.
