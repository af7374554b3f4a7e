# A demoted node that had nearly recovered never got its share back

Area: hangs. Kind: promise. Outcome: fixed.

To be restored, a node had to answer twice as fast as one that is demoted. Between the two, as at 7 ms from its peers, it refused clients for ever, though it would never have been demoted there.
That time now counts at half its length. It was found by reading, and no release has it.

**Test.** `a_node_that_would_not_be_demoted_does_not_stay_so`.
