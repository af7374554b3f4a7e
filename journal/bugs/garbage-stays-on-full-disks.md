# On full disks, only the first abandoned tree was freed

Area: stores. Kind: promise. Outcome: fixed.

Newly found, by reading. The collector drops a tree and then takes it off the list, which is a write. It stopped at that failure, at the same tree each time.
So the load of a node that had died could keep the disks full for good. It now goes on to the next.

Test: `every_abandoned_tree_is_freed_while_the_disks_are_full` in `catalog/tests/garbage.rs`.
