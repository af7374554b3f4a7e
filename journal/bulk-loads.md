# Bulk loads: gaps, and splitting before filling

**Problem.** Loading 3 million accounts took 25 s and 28 µs of CPU a row, where PostgreSQL took 3 s.
Worse, nodes lost their leases. Every row of a COPY was a lock, an answer, an install and an answer,
and all went to the table's last leaf. That leaf split while the installs were arriving, so each then
walked right to find its page.

**What we tried, in order** (24 nodes; all but the last on a busy machine).

| Change | Result |
|---|---|
| A run of inserts in key order is claimed as one *gap* and installed as one message | no change at first: COPY locked its keys before the commit, so there were no claims to merge |
| A lone COPY commits without locking, and locks only to find a duplicate | with 16 loaders, one page reached 80 MB before it split, and its owner lost its lease |
| Installs wait for the split of a page that has passed 1 MiB | no evictions, but 20 GB went between nodes for 0.6 GB of rows: after each split the waiting gaps followed the last piece to its home |
| A split also cuts at the start of every gap | 30 million accounts in 22.6 s |

The last one matters most. Each gap gets a page before it has a row, the pages go to their homes,
and all nodes fill and split them at once.

**Wrong guesses.** That pacing the per-row operations would be enough; it is still there, for runs
that are not vacant. And that a page could never be cut inside a gap, because a gap has no rows. The
simulator found within 300 seeds that a commit could put a row inside its own gap.

This departs from "an install never waits for a split", but only behind a megabyte of bulk.
