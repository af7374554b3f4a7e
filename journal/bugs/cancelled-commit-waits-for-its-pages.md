# A cancelled commit waited up to 2 s for locks that it no longer wanted

Area: hangs. Kind: promise. Outcome: fixed.

Found by the simulator's seed 150, when a change to the stores gave it another course. A commit on a slow node was cancelled while its lock went down a cold tree, and was answered 1.24 s later.

**Cause.** A request that is stopped waits up to 2 s for its operations, so that its transaction can go on. After a commit there is none to keep.

**Fix.** Such a commit waits for 0.5 s. Test: node `unreadable_pages::a_cancelled_commit_does_not_wait_long_for_a_page`. The cost: a lock that comes later than that is held for a moment after the answer.

**What is left.** That seed's shape has pages of 128 bytes and several slow nodes. With `--like 150`, the rule *wait* failed in 7 of 60 courses before the change to the stores, and in 8 after it.
Most are reads, which this does not help. The rule allows for slow nodes only in scans.
That had [another cause](reads-queued-for-an-empty-window.md), which is fixed.
