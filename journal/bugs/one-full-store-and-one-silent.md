# With one store full and another silent, commits spend the reserve

Area: stores. Kind: stop. Outcome: left.

What is left of [this one](one-full-store-and-one-dead.md). A store that is silent towards a node, or is catching up, still counts as having space. So commits go on into the full store's
reserve, and then wait. It ends when the other store serves again, or there is space.

The node could count that store out on its own word. Then any hiccup of one store beside a full one would give 53100, and the simulator would have to excuse that error in
nearly every storm. That needs more thought than there was time for.

Test: `a_full_log_warns_a_node_that_does_not_reach_the_third_store` in the stores' `space.rs`, which is expected to fail.
