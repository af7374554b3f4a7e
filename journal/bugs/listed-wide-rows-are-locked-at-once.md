# Locking many wide rows needs more memory than a tight limit leaves

Area: hangs. Kind: stop. Outcome: fixed.

Found as a sibling of the join of wide rows. `hangs/listed_wide_rows_are_locked_at_once.py` showed it.

**A first attempt.** A lock brings its whole row, and up to 255 were asked for before any had been seen. A transaction now asks for 32 of a tree's
rows at first, and then for as many as the widths so far allow. `few_rows_are_asked_for_until_their_width_is_known` in
`compute/txn/tests/spilling` holds it to that. It costs a round trip for a statement that locks or inserts 33 to 256 rows, and two for a longer one.

**What that left.** The script's node has 120 MiB to spare, and spilling rows of 2 MB takes about 150: the slots, four batches, the log, and pages that
hold both the row and its intent. A loop that locks one row at a time peaks as high (329 MiB) as the list does now (341), and gets 53200 too.
An intent that only locks would have to leave its row in place. And a run of narrow rows may still be followed by one of wide ones.

**A second attempt.** The node's peak in MiB with `--memory-mib 300`, in one run each of a test build:

| | 40 rows of 12 MB | 200 rows of 2 MB |
|---|---|---|
| As it is | 895, 53200 | 304, 53200 |
| The first request locks one row | 327, 53200 | 319, 53200 |
| Each batch lands before the writer goes on | 893, 53200 | 324, 53200 |
| Both | 289, succeeds | 283, succeeds |

So it takes both, and an intent need not leave its row in place. The second can be kept to batches with wide rows. The first would cost every list of keys more round trips,
and turn off `lock_incumbents`, unless each thread remembered the widths of its trees. Neither was kept, since narrow rows could still be followed by wide ones.
The whole fix is for an owner to refuse a wide row to a request that only locks ahead.

**The fix.** Three things were bounded by their number, and now are by their bytes too.

- The rows of one request for locks share 32 MiB. An owner answers `Large` for one that exceeds its share, the request is refused, and the transaction asks for fewer.
- A writer has 8 MiB of batches in flight, or one batch.
- Checkpoints and evictions have an eighth of the cache in flight, beyond pages of the usual size.

| The node's peak in MiB, after a restart with `--memory-mib 300` | 40 rows of 12 MB | 200 rows of 2 MB |
|---|---|---|
| FOR UPDATE | 270 | 209 |
| UPDATE | 331, 53200 | 254 |
| DELETE | | 268 |

**Test.** `a_list_of_wide_rows_is_locked_within_the_nodes_memory` and its neighbour, in the cluster tests.

**Cost.** Two round trips for each refusal, and a byte or more in each request for a lock. Wide rows are spilled and saved with less overlap.

**What is left.** That UPDATE: `hangs/update_of_the_widest_rows_fails.py`. And the tests restart the node after the load, which the first script did not.
Right after it a test build is at 245 MiB, and the locks add 35 to 60. That still failed in 1 run of 7.
