# Full stores that lack more than their reserves hold can't boot

Area: stores. Kind: stop. Outcome: left.

What is left of [this one](full-stores-could-not-boot.md). The store that fills last takes the page writes that are on their way, which the other two pass over. After a restart those two
must copy them, since neither can tell that it has not acknowledged and forgotten them. If that is more than their reserves hold, they wait for space, and the status says so. Nothing is lost.

A reserve is at least a 32nd of a store's files, so this takes a small store or very many nodes. To note such pages as lost would need no room, but would weaken
the argument that a quorum always holds what a quorum has acknowledged.

Test: the last in the stores' `space.rs`, which is expected to fail.
