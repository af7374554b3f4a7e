# The transaction that made a slot lost its TRUNCATE

Area: moving. Kind: loss. Outcome: fixed.

Found by a test of the fix `3175e4f6`, which had caused it (`feed/transaction_that_makes_a_slot_loses_its_truncate.py`). A transaction sent a message or undid an outbox event, and then made its database's first slot. Its commit came without the TRUNCATE, messages and events that followed.

**Cause.** `duty_of` keeps "no slot" for the whole transaction. That is right for the slots of others, which wait for it, but a slot does not wait for its own maker.

**Fix.** Making a slot forgets the answer. A message from before the slot was made is still not sent.

**Test.** `the_transaction_that_makes_the_first_slot_sends_its_truncation_and_events` in `cluster/feed/losses.rs`.

**Cost.** None.
