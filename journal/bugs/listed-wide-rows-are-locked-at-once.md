# Locking many wide rows needs more memory than a tight limit leaves

Area: hangs. Kind: stop. Outcome: left.

Found as a sibling of the join of wide rows. `hangs/listed_wide_rows_are_locked_at_once.py` shows it, and is expected to fail.

**What is fixed.** A lock brings its whole row, and up to 255 were asked for before any had been seen. A transaction now asks for 32 of a tree's
rows at first, and then for as many as the widths so far allow. `few_rows_are_asked_for_until_their_width_is_known` in
`compute/txn/tests/spilling` holds it to that. It costs a round trip for a statement that locks or inserts 33 to 256 rows, and two for a longer one.

**What is left.** The script's node has 120 MiB to spare, and spilling rows of 2 MB takes about 150: the slots, four batches, the log, and pages that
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
