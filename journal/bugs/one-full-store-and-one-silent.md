# With one store full and another silent, commits spend the reserve

Area: stores. Kind: stop. Outcome: fixed.

What was left of [this one](one-full-store-and-one-dead.md). A store that was silent towards a node, or was catching up, still counted as having space. So commits went on into the full store's
reserve, and then got 08007.

The node now counts a store out on its own word, if it abstains or has owed a reply for a second. The price is that a stall of that length beside a full store gives 53100, which
is safe to retry. It is judged once a tick, and costs a commit nothing.

Tests: `a_full_log_warns_a_node_that_does_not_reach_the_third_store` in the stores' `space.rs`, and `one_full_disk_beside_a_silent_store_refuses_commits` in `cluster/full_disks.rs`.
