# Full stores put a node on probation

Area: stores. Kind: promise. Outcome: fixed.

A node gives up its incarnation if the stores have no space for an entry of its log. That counted as a failure of the node. After one earlier failure it was
kept out for 5 s, and its clients were disconnected where they should have got 53100. Its application now says why it gave up. No release had this.

The drill `status-and-alerts` showed it. Test: `giving_up_for_full_stores_leads_to_no_probation`.
