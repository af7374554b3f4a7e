# A new era forgot which dropped trees had been given up

Area: fast-paths. Kind: wrong. Outcome: fixed.

Listed without a script: the argument in `cache/src/dropped.rs` assumed that no snapshot outlives an era.

**Cause.** A page of a dropped tree may lack a commit whose install could not reach it. Nodes refuse to read such a tree, but forgot that at
an eviction. No statement could see it, since it holds its table's lock and so keeps the tree from being dropped. A backup holds none.

**Fix.** Nodes remember those trees for good. The news can still be lost in a recovery, so a backup's base now counts only from a snapshot
after its last read, at which no catalog names the tree. The argument says so.

**Test.** `a_tree_stays_given_up_in_the_next_era` in the node's `scenarios/dropped_trees.rs`. Without the fix the read succeeds and lacks the commit. (At first the test's cache was too small to keep the page, and it
passed either way.) The backup's part was read in the code, and has no
test of its own.
