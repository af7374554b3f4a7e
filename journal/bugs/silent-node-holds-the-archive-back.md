# One silent node stopped the archive for seconds

Area: backups. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`, as `copies/silent_node_holds_the_archive_back.py`. A commit that was made 2.5 s before the loss of the site was not in the archive, though the cluster had evicted the node in 0.3 s.

**Cause.** A tool went round its list of members, and dropped one only when a request had timed out, which took seconds for each of the node's threads. A standby's turns waited in the same way.

**Fix.** Every request to a member also ends when the stores say that it has left (`server/src/roster.rs`). They are asked only while an answer is 200 ms overdue, and a majority
of them will do, since a silent machine often has a store too. Listing the members no longer waits 2 s for such a store either.

A note no longer times out at such a node, and one that meets the recovery is tried again. That ends the trigger of `copies/backup_refuses_its_own_place.py`, but a note can still be owed for other reasons.

Test: `followers::a_request_to_a_silent_node_ends_with_its_eviction`. A wrong guess: that a query to such a node would hang for ever. Two tests of that passed without the fix, since the link times out. So this one looks at why the request ended.

**Cost.** While a tool has a long request under way, it asks up to 12 stores for their status five times a second.
