# A node of a copy joined the original

Area: operations. Kind: loss. Outcome: fixed.

Found by the test of the operator's tools, as `node_of_a_copy_joins_the_original.py`. A DELETE in a rehearsal emptied production's table.

**Cause.** The copy's stores served the original's map, and a process with a short list followed its addresses.

**Fix.** A store tells where it really has its peers ([the design](../one-cluster.md)). One on a copy whose own list would lead it to the original's stores ends with an error. And it does not name the original's nodes, which a copy of running disks has in its view.

Test: `other_clusters::one_store_of_a_copy_does_not_lead_to_the_original` and `a_copy_of_a_running_cluster_does_not_lead_to_its_nodes`.

**Cost.** A wrong address in a store's full list also reaches the processes that rely on that store for the rest. A store that has moved waits up to 2 s at its start for its old address to answer.
