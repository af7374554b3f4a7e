# SET LOGGED after a rewrite stopped every slot

Area: moving. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`feed/set_logged_leaves_a_gap.py`). Each reading failed with 55000.

**Cause.** The capture took a private tree without a note for rows that it had missed, and an unlogged table left no note.

**Fix.** The capture infers nothing from trees, and writes no gap. One that is already in a stream still fails its readers.

**Test.** `generated_transactions_have_the_events_that_they_have_on_postgresql` in `cluster/feed/generated.rs`.

**Cost.** That of [recording events](../recorded-events.md).
