# A batch that failed after its writer could leave a shared lock for good

Area: hangs. Kind: stop. Outcome: fixed.

Found by reading. A transaction takes `FOR SHARE` under a read copy, spills, and hands that lock to a batch. The copy is revoked, so the lock is on its way to the page's owner.
Now the transaction ends, and its shard forgets its local locks. The batch then fails, and sends its release by way of the page's home. If the owner is not the home, the release can
come first. The lock then stood until the next eviction.

**Fix.** Forgetting a lock that has been surrendered sends a release behind it, by the same channel.

Test: `a_batch_that_fails_after_its_writer_leaves_no_surrendered_lock`, in the node's scenarios.
