# A node whose path passed only small packets was never evicted

Area: stalls. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/node_that_passes_only_small_frames_is_never_evicted.py`). No node committed, and the status said UP.

**Cause.** Any heartbeat, or any answer to a probe, counted as health.

**Fix.** A node complains of a peer whose next frame has been missing for 2 s. A store to which the same requests are lost again and again counts as
silent since the first loss. Both rest on proved losses, so a slow link or disk makes no one suspect.

**Test.** `a_peer_is_suspect_if_only_its_small_frames_arrive` and `a_store_that_answers_only_probes_is_overdue_until_the_request_gets_through`.

**Cost.** None.

**Not covered.** The probes before a join are small too. So the node comes back after each probation, and stalls the others for a few seconds again.
