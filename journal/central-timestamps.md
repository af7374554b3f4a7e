# One counter gives all timestamps

**Problem.** A transaction that starts on any node must see every commit that was acknowledged before it. And
changes to one row reach its page from many logs, so they need an order that a replay can repeat.

| Option | Verdict |
|---|---|
| A clock on each node, broadcast at commit, as Oracle RAC does with its SCN | Snapshots are free, but a commit waits for every node to answer. One paused node stalls all, and the messages grow with the square of the nodes. |
| The same, passed on lazily | Stale reads. RAC once allowed them, for up to 7 s. |
| Synchronized clocks, as in Spanner or CockroachDB | Right answers would depend on clocks, on machines that we don't choose. |
| A vector with an entry for each node, as in Taurus MM | Every version and snapshot grows with the cluster, and a fresh snapshot must still ask every node. |
| **One node counts**, as in Percolator, FoundationDB and PolarDB-MP | Chosen. |

A timestamp is the epoch and a counter. The oldest member serves them, and a new epoch starts above all earlier
timestamps, so the counter needs no disk and nothing is handed over when its node dies.

The usual objection is that one node is a bottleneck. But a thread asks once in each round, for all its commits and
snapshots together. So the requests grow with the threads, not with the transactions, and each is an addition.

**The real cost is a round trip**, and we underrated it. Under load it was 2.4 to 3.5 ms of a transfer's 12, nearly
all of it waiting for the next round at each end. Making the counter's node quicker gained nothing
([where the CPU goes](where-the-cpu-goes.md)). What helped was to take it off the path:

- A commit asks for its timestamp beside its locks, and keeps it if no one could tell
  ([early timestamps](early-timestamps.md)).
- A statement that reads one row takes no snapshot at all. The row's owner knows its newest version.

**What it gives besides.** With one dense order, the *watermark* below which every commit is installed is a single
number. Pruning versions, trimming logs and restoring a backup to one moment all rest on it.

The choice was made on paper, and no other option was built.
