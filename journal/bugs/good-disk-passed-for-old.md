# A store that had lost nothing could take its disk for an old one

Area: stores. Kind: stop. Outcome: fixed.

Newly found, by reading. It came with the counts of progress, and `01ec486` does not have it. If one other disk of the group was lost
before the store had caught up, both waited for `accept-loss`.

**Cause.** An answer that waits for the open batch tells that batch's count. If the store heard that it was written off before the batch
was sealed, it stopped serving, and the batch was not counted. When the count came back to it, it was higher than its own.

**Fix.** A batch whose count may have been told is counted.

**Test.** `good_disks.rs` among the stores' tests, seen to fail without the fix. Pausing each store of a real cluster until it was
written off did not hit the moment.
