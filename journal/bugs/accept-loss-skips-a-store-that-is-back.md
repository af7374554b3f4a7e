# `accept-loss` skipped a whole store that an earlier command had given up

Area: stores. Kind: loss. Outcome: fixed.

`stores/accept_loss_skips_a_store_that_is_back.py`, from a test of the fixes to the stores. A committed table was missing, or the node panicked in its recovery.

**Cause.** Nothing took a store out of a waiver.

**Fix.** Any message from a store that was given up takes that back, as a source and as a witness, and the catch-ups that did without it start again.

Test: the store's `accepting_loss::a_store_that_was_given_up_and_is_back_is_copied_from`. Cost: a store that speaks and dies again must be given up again.
