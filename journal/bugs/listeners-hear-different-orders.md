# Listeners on two nodes heard commits in different orders

Area: answers. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `answers/listeners_hear_commits_in_different_orders.py`. With eight senders, two listeners disagreed on the order.

**Cause.** An inbox's rows sort by a snapshot from before their commit. One read may find two of them, where another node's finds only the later key, which committed first.

**Fix.** Each read hands out its rows by their commits' timestamps. A snapshot shows a prefix of that order, so it no longer matters when a node reads.

**Cost.** Two more round trips for each 256 notifications that a read finds. None for the senders.

**Test.** `listeners_on_different_nodes_hear_one_order` in `cluster/notifications.rs`.
