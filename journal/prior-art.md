# Beside Oracle RAC, Db2 pureScale and PolarDB-MP

**Problem.** Databases with many writers on shared disks have existed since the VAXcluster, and are known to scale
badly when the writers share rows. Their answers are special networks, and routing each client to the node that has its
data. tidepool may assume neither: it has plain TCP, and clients that connect anywhere. So before any code we asked which
of their choices depend on those two.

What follows is from the vendors' documents and papers. We ran none of these systems.

| | Oracle RAC | Db2 pureScale | PolarDB-MP | tidepool |
|---|---|---|---|---|
| The current page is | in some node's cache | in a central facility | in a central pool of memory | in some node's cache |
| Who knows where | a hashed directory | the facility | a central service | a hashed directory |
| To write a row | fetch its page | lock and fetch its page | lock and fetch its page | send the operation, unless the page is better moved |
| Uncommitted changes in pages | yes, with undo | yes, with undo | yes, with undo | [never](committed-only-pages.md) |
| Before a dirty page leaves | sync the log | sync the log | sync the log | nothing |
| Row locks are | in the page | in the facility | in the row | in the owner's memory, and move with the page |
| A commit is | its node's log | its node's log, then its pages to the facility | its node's log | [one record in its node's log](one-log-record.md) |
| Commits are ordered by | a clock that is broadcast | locks | a central counter | [a central counter](central-timestamps.md) |
| A hot row | its page goes round | its page goes round | its page goes round | [escrow](escrow.md), at one owner |
| Network | Ethernet, or RDMA on Exadata | RDMA; IBM advises TCP only for few writes | RDMA | TCP |
| A dead node is fenced by | voting disks, and a reboot | SCSI reservations | the storage | the stores, which refuse its incarnation |

**What we took.** From RAC, and the VAXcluster's lock manager before it: a directory that is hashed over the nodes and is
made again from the survivors' caches. From PolarDB-MP: the central counter. From all three: a log for each writer.

**What we left.**

- *A central cache.* It makes recovery quick, since a dead node takes no committed page with it. But every write crosses
  to it, and it must be replicated itself. That takes microseconds with RDMA, and a wake-up at each end with TCP.
- *Moving the page for each write.* At 150,000 transfers a second on 24 nodes it would be about 290,000 handovers a
  second, or 2.4 GB/s. An operation and its answer are some tens of bytes, and many share a frame.

**What they have that we lack.** Their survivors' open transactions live through a node's death, and ours are retried.
Their transactions are bounded by undo space and not by memory. And they repair only the dead node's pages while the rest
serve, where we pause all for a fraction of a second ([replaying before opening](deltas-and-eager-replay.md)).
