# The status said that giving up a store lost nothing, beside a disk that was known to be bad

Area: stores. Kind: loss. Outcome: fixed.

From the operator's drills in the stores' tests, in 4 of 700 seeds. The operator gave the store up, and acknowledged writes were gone.

**Cause.** Only a store that had seats to catch up with counted as having lost data. A former holder on an empty disk has none. Nor did single damaged pages or entries count.

**Fix.** Both count, so the status names that store and what the step would drop. Damage that no read or scrub has met yet is still unknown to it, which its words allow for.

Tests: the store's `accepting_loss::a_former_holder_with_an_empty_disk_is_named_as_a_risk`, and `operator::nothing_is_lost_when_the_status_says_so`. Cost: none.
