# `tidepool check` could report a break in a chain of leaves that had none

Area: backups. Kind: promise. Outcome: fixed.

Listed without a script. The check compared a link in a parent with what it had read of the chain *before*. A leaf that split in between, and was linked, seemed not to be reached from its left. That needs
no merge, as was thought: the last leaf under one parent is read before the next parent is.

A page is cut short on a quorum before its new neighbour is linked. So a seeming break is now read again, from the last page that is still in the chain, and reported only if it is still there.

Test: `walk::tests::a_leaf_that_splits_between_two_reads_is_no_break`, with pages that change between reads. Its second half shows that a true break is still reported.
