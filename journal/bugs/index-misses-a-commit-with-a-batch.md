# A read by an index missed an acknowledged commit that also had a batch of inserts

Area: fast-paths. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa` (`locks/index_misses_a_commit_with_a_batch.py`). A transaction inserted some hundred rows in key order, and then a row of a table with an
unread index. If that index got a reader during the commit, later reads by it missed the row for some milliseconds. A DELETE of the row's parent then left an orphan.

**Cause.** Only a commit with at most 128 claims waives any, so the look for recalled waivers stopped at the 128th. But a run of inserts is one claim until it meets
an older row, and is then broken up into one for each row. That moved the waived claims out of sight.

**Fix.** The look covers all claims. It comes in the same step of the shard as the commit's start, from which on a recall waits for the commit. So no recall can fall between
the two, and `rely_on_waivers` asserts it there.

**The other uses of a waived claim** were read, and hold:
- A commit that gives its claims back, to wait or to fail, forgets its waivers and asks for those claims.
- One that a new era puts back goes through the same look before it starts again.
- A waiver can be recalled and agreed anew while a commit waits for a page. That takes more than three rounds, and an early timestamp is given up after two. So the commit is stamped after those reads.
- A follower relies on a waiver while its predecessor may be the reader that recalls it. The predecessor's offer runs out, which ends the follower.

**Test.** `a_recall_reaches_a_claim_behind_a_run_of_inserts_that_is_broken_up` in node's `waivers.rs` puts the recall at each step of the commit.

**Cost.** One more pass over a commit's claims for each round trip.
