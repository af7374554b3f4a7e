# A consumed slot said "retry" after a savepoint

Area: moving. Kind: loss. Outcome: fixed.

Found by a test of the fix `3175e4f6` (`feed/consumed_slot_says_retry_after_a_savepoint.py`). A transaction took a slot's changes, rolled an error back to a savepoint, and then got 40001. Its retry found nothing.

**Cause.** `Block::qualify` forgot the committed part at the first error of any kind, though the transaction went on.

**Fix.** An explicit block remembers it until it ends. That also covers advancing, making and dropping a slot, and a message that is not transactional.

**Test.** `a_moved_slot_is_remembered_until_its_transaction_ends` in `cluster/feed/losses.rs`.

**Cost.** None.
