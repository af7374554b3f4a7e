# A call that had consumed a slot said "retry"

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa` (`feed/slot_is_consumed_by_a_call_that_says_retry.py`). After a pause of two stores or of its node, `pg_logical_slot_get_changes` got 40001 or 57P03, and the retry found nothing.

**Cause.** Every errand called an unknown outcome 40001. And if the slot had moved for certain, any later error of the transaction still said that nothing was done.

**Fix.** The commits of the feed and of a restore report an unknown outcome as 08007. Once a slot has moved, the transaction counts as having committed a part of its work, as a procedure's does.

**Siblings.** Advancing, making and dropping a slot, and a message that is not transactional.

**The other errands** still fail their statement with 40001, by `EngineError::beside_client`. That is about the client's transaction, which is known not to have committed, and a retry is right whatever became of the errand:

| Errand | If it has committed after all |
|---|---|
| A sequence's block, `setval` | A gap, or the same value once more. No rollback undoes either in PostgreSQL. |
| Rows for a private tree, a copy of a template | They go with the tree, which has no name. |
| Entries of an index that is built concurrently | They are right, and the index is not valid yet. |
| Lists of garbage, news, listeners, inboxes, temporary objects and transaction ids | Housekeeping, which is done again or swept up. |
| A slot's user and limit; a slot that is not ready | No change is consumed, and such a slot ends with its user. |

**Test.** `no_error_says_that_nothing_was_done_once_a_slot_has_moved` in `cluster/feed/losses.rs`, and catalog's `tests/errands.rs`.

**Cost.** None.
