# A slot of test_decoding missed the outbox events of an unpublished table

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa` (`feed/outbox_event_needs_a_publication.py`). The slot got all other changes of the table.

**Cause.** The writer left a note only for a table in some publication, though this plugin follows every table.

**Fix.** It leaves one whenever the database has a slot. That also covers a table which the transaction publishes later.

**Test.** `an_outbox_needs_no_publication_and_works_beside_a_batch` in `cluster/feed/losses.rs`.

**Cost.** A transaction that deletes a row which it has inserted reads the feed's state once. Before, it did so for each such row of a published table.
