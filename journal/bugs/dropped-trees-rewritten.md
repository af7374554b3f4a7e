# After a million dropped trees, idle stores wrote for ever

Area: stores. Kind: stop. Outcome: fixed.

`stores/dropped_trees_rewritten.py` showed it.

The list of dropped trees was written whole whenever a segment died or an inventory ended, and was long enough to start the next inventory.

It is now kept as ranges. It is written only with an inventory, and counts towards that one's size, so a list with many gaps can't start the loop either.

Test: `dropped_trees.rs` in the store's tests, with and without gaps, seen to fail first.
