# A hot row that had moved was added up again for each waiter

Area: stalls. Kind: stop. Outcome: fixed.

A tester found it on 24 nodes, which stayed down after their clients had left. In `moved_hot_row_is_added_up_for_each_waiter.py`, letting 1,500 waiters in took 7 to 12 s of CPU, and now takes 0.08.

**Cause.** Only an install made the sum of a row's increments, and a move, a load or a withdrawn intent dropped it. A whole queue is granted before any install comes. A read below the newest version
added up all before it in any case, and an install that came out of order walked all after it.

**Fix** (`sums.rs`). The sum is made when it is first asked for, so no way of getting a page can lack it. Reads at snapshots start from subtotals, 64 versions apart. An install looks at later versions only
if one of them may have set its column, and stops at the first that did. The sum does not travel, since a history is part of a page's stored form.

Tests: the two of `sums.rs`, by counted work and against the plain sum. No format changes. An install that comes out of order still moves the later versions in memory.
