# An outbox of 4 MB lost half its events

Area: moving. Kind: loss. Outcome: fixed.

Found by the test of the first fixes of the feed (`feed/outbox_of_four_megabytes_loses_half_its_events.py`). Of 40,000 rows that were inserted and deleted, about 20,000 came. Such a row was also lost if its key had a row before, if its table had a second unique index or an exclusion constraint, or beyond 8 MB.

**Cause.** It leaves no net write, so a note stood for it. Notes did not spill, workers left none, and the capture dropped those that it could not place.

**Fix.** Each insert and deletion is an event, whoever makes it.

**Test.** `an_outbox_needs_no_publication_and_works_beside_a_batch` in `cluster/feed/losses.rs`, and `generated_transactions_have_the_events_that_they_have_on_postgresql` in `cluster/feed/generated.rs`.

**Cost.** That of [recording events](../recorded-events.md).
