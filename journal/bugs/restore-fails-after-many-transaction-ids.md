# A backup could not be restored after four million transaction ids

Area: backups. Kind: loss. Outcome: fixed.

`backups/restore_fails_after_many_transaction_ids.py`. Every deletion from the catalog's trees was kept, and all went into the one commit that shows the tables.

Deletions are now dropped, since a new cluster has no such rows. The rows that remain can be as many: an open transaction keeps all later marks, and outcomes are never
deleted. So they go in turns of their own. Only the definitions are left for the last commit, and beyond 64 MiB they are cut too.

Test: `archives::a_restore_does_not_repeat_the_deletions_of_transaction_ids`, seen to fail. It measures the log for 6,400 ids, since four million take minutes.
`archives::definitions_that_are_larger_together_than_a_record_are_restored_and_appear_at_once` has the sibling.
