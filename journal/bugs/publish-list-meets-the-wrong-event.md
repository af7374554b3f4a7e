# A publication's list of events met the net change

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa` (`feed/publish_list_meets_the_wrong_event.py`). An archive of inserts missed rows, or got them twice.

**Cause.** The capture turned one kind of change into another before the list was applied.

**Fix.** An event keeps the kind that its statement gave it.

**Test.** `generated_transactions_have_the_events_that_they_have_on_postgresql` in `cluster/feed/generated.rs`.

**Cost.** That of [recording events](../recorded-events.md).
