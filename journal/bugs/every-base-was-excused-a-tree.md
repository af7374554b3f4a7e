# A base of this release could lack a prepared transaction's tree unnoticed

Area: backups. Kind: promise. Outcome: fixed.

Found by a second reading of a changed test. No release had the bug, and nothing is known to write such a base.

**Cause.** [An exception](sound-backup-of-the-last-release-is-refused.md) for the bases of earlier releases was made for all.

**Fix.** It is made only for a series without a tag.

**Test.** `a_base_that_lacks_any_part_of_a_named_tree_is_refused` has its first four cases again.

**Cost.** None.
