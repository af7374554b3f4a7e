# A commit that was larger than the space left stalled its node, again and again

Area: stores. Kind: stop. Outcome: fixed.

The drill `status-and-alerts` met it in [one of seven runs](../one-auditor.md#trials). An INSERT of 20,000 rows waited 10 s, its node gave up its incarnation, and so on for 90 s with never a 53100.
The stores said that the disk was full and that it had space, in turn.

The disks had space for their reserves, but not for that entry. A store that could not enlarge its reserve for it called itself full, and 100 ms later found its usual reserve whole. So the node's next
incarnation heard of space, and let the next INSERT in.

To stay full until the entry would fit was rejected: one large commit would make a cluster read-only that has room for small ones. Each reply now says how large an entry fits, and a node
refuses a larger commit at once. Commits that fit one by one may still not fit together. The store then stays full while the entry is asked for, and that node gives up once.
It costs a commit one comparison, and a store ten calls of `statvfs` a second in each lane.

Tests: `a_commit_that_is_larger_than_what_is_left_is_refused_at_once` in `cluster/full_disks.rs`, and the last two in the stores' `space.rs`.
