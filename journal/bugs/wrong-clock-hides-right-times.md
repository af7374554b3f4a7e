# A node with a wrong clock broke the order of times between two right ones

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester put one node's clock a minute ahead. Holders of a row on two other nodes, 2 s apart, then got times out of their order.

**Cause.** A frame carried only its node's latest time. On the row's owner that was its own wrong one, which the receiver dropped. An owner that is far behind drops the right times itself.

**Fix.** A frame also carries the latest time that its node has heard and takes for wrong. One wrong clock can no longer hide a right time. Two that are wrong by different amounts still can.

**Test.** `a_time_gets_through_a_node_whose_clock_is_wrong`. **Cost.** Eight bytes and one reading of the clock for each frame.
