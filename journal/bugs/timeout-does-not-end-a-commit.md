# No timeout ended a commit's wait for a slow log

Area: stores. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stores/timeout_does_not_end_a_commit.py`). The audit's drill `waits-are-bounded` had shown it first. A commit
whose record was on its way waited until that was durable, or for 10 s.

**Cause.** The record can't be taken back, so the interruption was dropped.

**Fix.** An interrupted commit waits 2 s more for its outcome, and then gets 08007. One that is not yet on its way to a log is rolled back, and gets
the interruption's own error. A commit counts as a request for locks, so a `lock_timeout` would now have made outcomes unknown too. It is withdrawn if
the commit is past its locks.

**Test.** `slow_logs.rs` of the node's scenarios, and `a_timeout_ends_every_wait_for_the_log_and_a_lock_timeout_none`.

**Cost.** A client with a short timeout may get 08007 where more patience gave it a sure answer.
