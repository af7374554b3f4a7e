# The feed joined one row's old key to another's new one

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa` (`feed/feed_pairs_the_wrong_rows.py`). Two accounts were renumbered, and each came with the number of the other.

**Cause.** The capture paired the keys that left and those that arrived, by the order of first touch.

**Fix.** An update is recorded with both its rows.

**Test.** `generated_transactions_have_the_events_that_they_have_on_postgresql` in `cluster/feed/generated.rs`.

**Cost.** That of [recording events](../recorded-events.md).
