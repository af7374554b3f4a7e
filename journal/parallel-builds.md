# Loads and index builds stay in the log

**The problem.** `pgbench -i` of five million rows and an index on them each took 17 to 20 s, on one thread. `tidepool check` took 78 s for 4.7 million.

**The options.** Workers could write finished pages to the stores, as a restore does. That saves a copy of every row in the log. But backups, standbys and the change feed read only the log, so each
would need a second way in. Or workers could commit sorted runs into a private tree, as the one thread did. We built that, since nothing else has to change for it.

It needed one thing of the cache. All workers lock their first gaps on the tree's only leaf, and all of a COPY's gaps lie on the last. Such a leaf is now cut between its gaps before they are filled.

| Five million rows, 24 nodes on 32 cores | Before | After | PostgreSQL 18 |
|---|---|---|---|
| `pgbench -i` | 17 to 20 s | 4.6 to 6.8 s | 4.6 s |
| CREATE INDEX | 17 to 19 s | 0.9 s | 1.1 s |
| `tidepool check`, 4.7 million | 78 s | 2.2 s | |

The load passes over its rows twice, since adding the primary key rewrites the table. A pass costs 6 to 7 µs a row, stores included. Sending frames takes 8% of the nodes' time, and first touches of memory 11 to 18%.
Skipping the log might save a quarter, which would not reach twice PostgreSQL's speed either.

**A chunk of COPY must be stored once,** though its worker may be slow and not dead. Writing it again blindly could bring back a row that was deleted after the commit. So a chunk is one commit, with a receipt
that the leader can take first.

**The check** looked up every entry of every row, and every row of every entry. It now compares sums of hashes, which workers make from the leaves near them, and looks things up only if they differ.

**A restore** is still one process, with a thread for each core: 340 MB/s, or 1.1 s for those 4.7 million rows. Nodes have neither the archive's credentials nor its key. Spreading it is not built.
