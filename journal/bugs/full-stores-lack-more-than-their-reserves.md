# Full stores that lack more than their reserves hold can't boot

Area: stores. Kind: stop. Outcome: fixed.

What was left of [this one](full-stores-could-not-boot.md). The store that filled last took the page writes that the other two passed over. After a restart those two
must copy them, since neither can tell that it has not acknowledged and forgotten them. That was more than their reserves held, so they waited for space.

Two ways to boot without the copies were rejected by reasoning. To note such pages as lost gives up their older bytes, which leaves one copy. To keep a list of pages that are
owed would let the stores serve, but the recovery reads just those pages, and each read writes its page back into the same reserves.

So the store no longer gets ahead: while its group has no quorum with space, nodes keep routine page writes from it, unless its acknowledgment would finish one. It still takes
what was on its way when the second disk filled, at most a window of 2 MiB from each shard. A reserve is at least a 32nd of a store's files, so only a small store under many busy shards can
lack more than that.

Tests: `full_stores_boot_beside_one_that_still_has_space` and the next in the stores' `space.rs`.
