# A member that could not commit kept out a node that could

Area: stores. Kind: stop. Outcome: fixed.

`stores/useless_member_keeps_others_out.py` showed it.

Nodes that are kept out must outnumber the members in their way, and one that had lost the stores counted like any other. After 3 s it no longer counts. A store that is still booting also no longer says "fenced", which the evicted node took for a sign that it had the stores back.

Tests: `a_member_that_has_lost_the_stores_gives_way_to_a_node_that_has_them`, and the planted bug `useless-member-stays`.

With the fix taken out again, a test named here was seen to fail.

On an overloaded machine the script reached no verdict in two runs of five. In the one whose logs were kept, it had started a store again before the
killed one's last thread had let go of its port, so the new one exited with "Address already in use". The project's copy of its harness waits for that.
