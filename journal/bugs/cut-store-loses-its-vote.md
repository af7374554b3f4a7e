# A store that only the leader could not reach lost its vote, unseen

Area: stores. Kind: stop. Outcome: fixed.

`stores/cut_store_loses_its_vote_unseen.py` showed it.

The leader took a follower for dead on its own word. It now asks the third store first. And since the two ends of a cut could not go on without that third, `status` names the cut, and promises no spare store while it lasts.

Test: `a_voter_that_only_the_leader_cannot_reach_keeps_its_vote`.

With the fix taken out again, a test named here was seen to fail.
