# A forwarded commit waited without bound

Area: stalls. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/forwarded_commit_waits_without_bound.py`). While two stores' disks hung, commits on a hot row got no
answer.

**Cause.** `Services::stall` sees only the shard's own log, and `Transaction::due` bounded a commit only while it validated.

**Fix.** `due` names every kind of work and every stage of a commit, with no catch-all. A forwarded commit gets 08007 after 10 s. Every other stage
ends after 30 s of silence, also those after the log, in which DDL waits for all nodes.

**Test.** `a_forwarded_commit_waits_no_longer_for_the_sequencers_log_than_for_its_own`.

**Cost.** None.

Closing a table lock [got its bound later](lock-table-waited-for-a-dead-node.md).
