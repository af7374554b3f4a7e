# Retiring empty leaves

**The problem.** No page ever left a tree, so a queue got slower without bound. After 37,700 jobs,
taking one from a nearly empty table visited 1,108 empty leaves, in 111 ms.

**Options.** Only the last was built; the others were rejected by reasoning.

- *Remember empty ranges in memory,* as read rights that an insert revokes. Nothing stored would
  change. But every empty leaf would have to stay in a cache, and each change of members would cost
  a walk over all of them.
- *Give the keys to the right neighbour,* as PostgreSQL does. Lower fences would move, so a link
  would be right or wrong according to which version of a page had survived.
- *Give them to the left neighbour.* Lower fences stay. One write says that the leaf is retired, and
  the neighbour's wider fence follows from it, so it may be lost and worked out again.

**Results,** as pages visited (`EXPLAIN ANALYZE`), on three nodes. With 11,997 of 12,000 rows with
long keys deleted (`tests/cluster/queues.rs`):

| Scan | Before retiring | After |
|---|---|---|
| first job, `SKIP LOCKED` | 1,004 | 3 |
| last jobs, backwards | 1,003 | 2 |
| `count(*)` | 1,003 | 2 |
| a partial index, either way | 515 | 5 |

A node with old routes still had one count of 293 pages while it shed them. A queue that ran at
about 800 jobs a second for 45 seconds (36,040 jobs, 1,075 leaves retired) visited between 71 and 137
pages to find its head, with no trend. Those are the leaves of the last four or five seconds: see the
next point. The cost to a transfer was not measured. It is one more test of a page's kind for each
operation, and two comparisons for each fold, load and move.

**What was hard** is `Leaf::forgotten`. It is one timestamp for the page, below which an install on
an absent key is declined, and after absorbing it speaks for two ranges with different pasts.

- The retired page's timestamp may be too high for the heir's keys, in a replay. So a leaf waits
  until logs may be trimmed through its last deletion. A timestamp for each absorbed range would
  avoid that wait, at the price of a new page format.
- The heir's timestamp may be too high for the retired page's keys. **We missed this one.** We had
  argued that a retirement on one store is harmless if it is missed. But the leaf can then take a
  row, the ghost can win after the next crash, and the heir declines the replay: a lost commit. The
  simulator had passed more than 900 seeds. The model found it on its first run, in 18 steps. An
  empty leaf from an earlier era is now written before it is used.

The simulator found that a link could be removed from an inner page just as that was being cut at
the link. It also *missed* two planted bugs in 900 seeds each, since they take a rare crash to do
harm. So it now checks the three conditions themselves (the rule `retired`), and half of its seeds
have a job that empties and refills pages. 3,000 seeds then passed, with 162,592 leaves retired and
1,005,703 detours.

| Planted bug | Seed | Rule |
|---|---|---|
| retired-before-saved | 0 | retired |
| retirement-not-repeated | 16 | retired |
| retirement-not-outranked | 102 | retired |
| retired-with-locks | 5 | newest |
| heir-forgets-deletions | 19 | horizon |
| heir-writes-delta | 1 | horizon |
| heir-absorbs-in-split | 36 | horizon |
| link-removed-in-split | 134 | assertion |

The last five were run before the fix above and the new rule.

**What stays.** A retired page keeps its fences in the stores for good. Inner pages are not retired:
an emptied one keeps its first link, and keys under that pay a detour. Leaves with a few rows were
[merged later](merging-leaves.md). A leaf that is evicted between its last deletion and its retirement waits for its next load.
`tidepool check` could report a false break in the chain if a leaf is absorbed, refilled, split and
linked between two of its reads.
