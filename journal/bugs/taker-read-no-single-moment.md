# SKIP LOCKED saw half of a commit

Area: answers. Kind: wrong. Outcome: fixed.

A tester's only relay published a transfer's credit before its debit, in 6 to 9% of transfers. A claim took a payout that had never been ready without a hold, and a role got a row that its policy had never admitted.
Without further conditions the first was rarer, and as old as 0.5.

**Cause.** A taker had no snapshot. Each leaf gave its newest rows, so a commit could come between two leaves or two requests. A subquery took a snapshot later, and a row then only had to exist in that.

**Fix.** A taker takes its snapshot first. The owner waits for the writers through that, and chooses only among rows that it sees. Further conditions are tried on the snapshot's version.
If the row has changed since, the scan gives the old version, and the ordinary lock above checks the new one, as for any scan. The taker's own recheck is gone.

A tester then found that a unique index's entry can name another row than in the snapshot. The scan followed it, and no one tried the conditions on that row's old version. Such an entry is now passed.

**Cost.** One more round trip for each claim, for its timestamp. An index entry that moves between the snapshot and the claim is passed, as if its writer still had it locked.

Tests: `queues::a_lone_worker_gets_both_jobs_of_a_commit_or_neither`, `queues::a_claim_goes_by_its_snapshot_and_checks_a_newer_version_again`, `queues::a_claim_does_not_follow_a_unique_key_to_a_row_that_got_it_later`.
