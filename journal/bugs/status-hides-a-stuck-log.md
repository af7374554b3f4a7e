# The status said "limited by nothing" while no log was being trimmed

Area: large-transactions. Kind: promise. Outcome: fixed.

Seen with `large-transactions/huge_intent_stops_all_commits.py`: commits were about to stop everywhere, and `tidepool status` gave no sign.

**Fix.** A shard whose log has entries and has not been trimmed for 15 s counts in the gauge `tidepool_stuck_logs`, whatever the reason. The
status names that before any other limit of a cluster that is up.

**Test.** `the_status_says_that_logs_are_not_being_trimmed` among the cluster tests, which holds the logs with a paused backup. It fails on `01ec486`.
