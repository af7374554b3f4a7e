# Outbox events came in the order of their deletion

Area: moving. Kind: wrong. Outcome: fixed.

Found by the test of the first fixes of the feed (`feed/outbox_events_come_in_the_order_of_their_deletion.py`). With random keys, "closed" came before "opened".

**Cause.** One note, made at the deletion, stood for both halves.

**Fix.** Each is an event in its own place.

**Test.** `generated_transactions_have_the_events_that_they_have_on_postgresql` in `cluster/feed/generated.rs`.

**Cost.** That of [recording events](../recorded-events.md).
