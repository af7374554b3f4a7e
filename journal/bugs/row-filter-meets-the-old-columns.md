# A root's row filter met a partition's old columns

Area: moving. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`feed/row_filter_meets_the_old_columns.py`). After a rewrite and a rename in one transaction, each reading failed with 42703.

**Cause.** The capture described the partition as it was before the rewrite, with the root's filter as of the commit.

**Fix.** The writer describes both from one catalog.

**Test.** `a_change_is_sent_only_if_its_table_is_published_when_it_is_made` in `cluster/feed/losses.rs`.

**Cost.** That of [recording events](../recorded-events.md).
