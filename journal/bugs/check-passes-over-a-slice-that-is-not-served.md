# `check` passed over the copies of a slice that their store did not serve

Area: stores. Kind: promise. Outcome: fixed.

A lead of the review of `69d893fa`. A store that served its other slices answered without those pages, and `check` took that for having read every copy.

**Fix.** It asks again, and then names the store, as for one that abstains. A successor in a handover is excused.

Test: `a_store_that_abstains_or_leaves_out_a_slice_for_a_moment_is_asked_again` in `check/src/copies.rs`. Cost: none.
