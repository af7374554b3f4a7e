# Changes were sent after their transaction had taken the table out of the publication

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa` (`feed/changes_after_unpublishing_are_sent.py`). After DETACH PARTITION and a DELETE, a subscriber deleted rows that it should have kept.

**Cause.** The capture gave a table one role for a whole commit.

**Fix.** The writer asks its own catalog at each change.

**Test.** `a_change_is_sent_only_if_its_table_is_published_when_it_is_made` in `cluster/feed/losses.rs`.

**Cost.** That of [recording events](../recorded-events.md).
