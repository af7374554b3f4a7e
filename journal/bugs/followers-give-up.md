# A backup and a standby exited after one silent minute

Area: backups. Kind: loss. Outcome: fixed.

Seen in three fault campaigns, and reproduced by the review of `69d893fa` as `copies/backup_and_standby_exit_after_a_minute.py`. The cluster came back, and no later commit was in the archive or the standby.

**Cause.** All commands shared one limit of a minute for the cluster's answers.

**Fix.** A follower's `Patience` lasts until it is told to stop, and it logs an error with its lag every five seconds. After SIGTERM it gives up on a question that has failed for ten seconds.

**Siblings.** A backup also exited when the bucket answered 403 or 409 for a moment (`copies/backup_ends_at_a_passing_refusal.py`), or could not be listed as a new series began.
A standby exited if the archive or the stores failed during its first copy. All now try again, once the place has taken a file or the copy has begun.
Since a tool may now outlive its cluster, it takes no members from stores of another one at the same addresses.

Tests: `followers::both_outlast_a_cluster_that_is_away_for_over_a_minute`, and that of `patience.rs`. There is no cost.
