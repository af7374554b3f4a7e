# One foreign store in the list led the tools to its cluster

Area: operations. Kind: loss. Outcome: fixed.

Found by the test of the operator's tools, as `one_foreign_store_leads_the_tools_astray.py`. `backup` stored another cluster's rows, and `status` showed that one's nodes.

**Cause.** Tools took the state with the highest revision from any store, and gave commands to any leader.

**Fix.** The book lets no answer of another cluster through, and stores and nodes refuse its questions ([the design](../one-cluster.md)). `status` names the foreign store. With a list that is split evenly, tools refuse.

Test: `other_clusters::one_foreign_store_in_the_list_leads_no_tool_to_its_cluster`.

**Cost.** None.
