# The console's link named a dead node

Area: stores. Kind: promise. Outcome: fixed.

`stores/console_link_names_a_dead_node.py`, from the review of `69d893fa`. With the nodes down, the link did not open.

**Cause.** It took the last view's first member, and knew no store's HTTP address.

**Fix.** It names the first node that answers, or else a store.

Test: cluster `missing_stores::the_consoles_link_names_a_process_that_answers`. Cost: none.
