# A rotation of the secret made `tidepool check` report pages that can't be read

Area: operations. Kind: promise. Outcome: fixed.

Found by the audit. A rotation ends every link that was made with the old secret. The check took a link's end for its store's failure, and left that store out from then on.
So it said that no store answers, and that a page "cannot be read from a quorum of stores", of a sound cluster.

**Fix.** After a link's end it calls the store again, once for each request.

**Test.** `a_store_that_hangs_up_abstains_or_leaves_out_a_slice_for_a_moment_is_asked_again`, in `check/src/copies.rs`.
