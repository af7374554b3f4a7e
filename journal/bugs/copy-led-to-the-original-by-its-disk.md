# A copy led to its original by the addresses on its disk

Area: backups. Kind: loss. Outcome: fixed.

A test of [the earlier fixes](../one-cluster.md) found it, with `copies/copy_started_first_joins_the_original.py`, `copies/refused_copy_still_leads_its_node_to_the_original.py`
and `copies/copy_names_the_originals_restarted_nodes.py`. A DELETE at a copy's node emptied the original's table, and a `drain` stopped the original's node.

**Cause.** A store believed its disk unless it found its twin running at that moment, and it told the disk's map while it was still looking.

**Fix.** A store whose map has it at another address neither uses nor tells an address that only its disk knows (`store/displacement.rs`).

**Test.** `other_clusters::a_copy_that_starts_before_its_original_leads_neither_to_its_stores_nor_to_its_nodes`.

**Cost.** A store that has moved waits unless it lists all stores, or one that runs.
