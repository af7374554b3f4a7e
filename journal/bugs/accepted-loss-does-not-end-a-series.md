# Giving up stores that don't vote left a series running over lost commits

Area: backups. Kind: promise. Outcome: fixed.

Found by reading the spool, before it was on. After `accept-loss --without` of two stores that shared a slice, the archive could have commits that the cluster lacked, and still go on in the same folder.

**Cause.** Backups and the feed notice a loss by the leap of the epochs, which was made only if the voters might have forgotten numbers.

**Fix.** The epochs also leap whenever the stores that are given up may have held the only copies of something.

Test: cluster `accepting_loss::a_series_ends_when_stores_that_do_not_vote_may_have_taken_commits_along`. Cost: the nodes join again.
