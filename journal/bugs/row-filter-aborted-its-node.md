# A deep row filter aborted each node that decoded it

Area: feed. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa`: `feed/row_filter_aborts_node_after_node.py`.

**Cause.** Filters were bound, evaluated and dropped on a thread with 2 MiB of stack. The sessions that accept them have 128 MiB.

**Fix.** Decoding gets a stack of that size, and so does dropping a filter.

**Test.** `a_deep_row_filter_is_applied`, in `cluster/feed/decoding.rs`.

**Cost.** One mapping of memory for each batch that is decoded.
