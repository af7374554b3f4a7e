# An outbox event never reached the feed if its transaction also had a batch

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa` (`feed/outbox_event_is_lost_beside_a_batch.py`). A row that was inserted and deleted was not sent beside a statement of 2,300 rows. The order of the rows was lost too.

**Cause.** A statement spills in order to use workers, however small it is. The capture dropped the notes of such rows from any commit that had spilled, since it could not tell
whether the row had been new. Workers leave no notes at all.

**Fix.** The writer knows whether the key had a committed row, and makes a note only if not. So the capture sends the notes of any commit. Their limit of 8 MB counts only the notes.
In a database with a slot, a transaction hires no workers until it has spilled by itself, and none that may delete until it has written 8 MB.

**Siblings.** An event was also lost if the transaction spilled for lack of memory, came after 8 MB of other writes, or was followed by a lasting row with its key.

**Still so.** Beyond 8 MB of such rows, and for those that workers delete, only the net change is sent.

**Test.** `an_outbox_needs_no_publication_and_works_beside_a_batch` in `cluster/feed/losses.rs`.

**Cost.** With a slot, one thread writes until the transaction has used up `tidepool.transaction_memory`. Without one, a transaction that hires workers reads the feed's state once.
