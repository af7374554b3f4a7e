# A cut between two of three zones stopped every node

Area: stores. Kind: stop. Outcome: fixed.

`stores/cut_between_two_zones_stops_all.py` showed it.

A node that was cut off from the leader asked for a relay only after 300 ms without a grant. The leader so heard one renewal in three, took the node for one that was dying, and dropped the complaints about it.

A node now asks for a relay for as long as any keeper does not answer it. And one that has not heard a peer for 3 s is no longer ready, so `status` would not say UP.

Tests: `complaints_count_against_a_node_whose_renewals_are_relayed`, and the planted bug `renewals-relayed-seldom`; the simulator now has relays and zones. While a follower is down, the leader gets each renewal twice.

With the fix taken out again, a test named here was seen to fail.
