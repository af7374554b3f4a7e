# A subscriber stopped at an exclusion constraint

Area: moving. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`feed/subscriber_stops_at_an_exclusion_constraint.py`). A period was extended before its neighbour was shortened, and PostgreSQL failed with 23P01 for good.

**Cause.** Rows came in the order of first touch, with their last values. Only unique indexes corrected that.

**Fix.** Events come in the order in which the constraint admitted them here.

**Test.** `generated_transactions_have_the_events_that_they_have_on_postgresql` in `cluster/feed/generated.rs`.

**Cost.** That of [recording events](../recorded-events.md).
