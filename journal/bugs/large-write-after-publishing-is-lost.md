# A large write was not sent if its own transaction had published the table

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa` (`feed/large_write_after_publishing_is_lost.py`). After ADD TABLE, ATTACH PARTITION or SET SCHEMA, 100 rows came, but none of 30,000.

**Cause.** Intents are captured as they are logged, by the last committed catalog. There the table was not followed, so they were passed over.

**Fix.** The capture keeps the intents of every table of a database with a slot, as it did for trees without a name. The commit decides which are sent. If none is, they are freed at once.

**Not chosen.** The writer could tell the capture which tables it is publishing. That word would have to be logged before the first intent, and be stored with the capture's state.

**Test.** `a_large_write_is_sent_if_its_own_transaction_publishes_the_table` in `cluster/feed/losses.rs`.

**Cost.** A large write to an unpublished table now costs the capture as much time as one to a published table, and as much space until it ends.
