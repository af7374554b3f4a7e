# Wide rows that are named by their keys are all fetched at once to be locked

Area: hangs. Kind: stop. Outcome: left.

Newly found, as a sibling of the join of wide rows. `hangs/listed_wide_rows_are_locked_at_once.py` shows it, and is
expected to fail. A lock brings its whole row, and these locks are asked for before any row has been seen, so nothing
tells their size. The same goes for a queue's SKIP LOCKED.

It is left. The owner would have to grant a lock and hold its row back, which changes what a grant means for chains
and for spills.

Rows that a scan finds are locked in batches too. Ending those by the bytes scanned was tried, and taken out again: the peaks
(about 700 MiB for 400 MB of rows) did not reliably fall, so the spill that follows may hold as much.
