# Other groups as witnesses of an old disk

**The problem.** A disk that was rolled back, beside one that was lost, looks just like a power cut. Only the third store or a running node could tell, and after
a power cut with the third store down there is neither. [The model](healing-stores.md#witnesses) says what a witness may do: refuse a boot, and never allow one.

**Who carries the count.**

| Option | What decided |
|---|---|
| Nodes pass it to other groups | After a power cut no node has heard anything, and none can join before the stores have decided |
| The control plane | Its voters are the first group's own disks |
| The archive | Stores don't know where it is, and can't wait for a backup that may never start. Not built |
| **Stores tell a neighbouring group themselves** | They are there at a cold start, and the cluster needs them anyway, so waiting for two of them costs nothing |

The later group calls the earlier, since the first three stores keep their short `--stores` when a cluster grows. A witness saves a count as `Record::Progress` of a seat
beyond its group's, which needs no new format. It is not counted as a batch, or idle groups would keep each other writing.

**The bound.** A report leaves every 40 ms and is saved within 50, plus a tick at each end. In the stores' tests a loss of 120 ms is noticed in each of 20 phases.

**What went wrong.** The storm's seed 6 stopped for good. A group that was being added booted twice, and waited for the first group, which had not heard of it and so did not report.
A replica now also reports to any neighbour that has spoken to it. And after `accept-loss` with all three disks old, a store would have taken a boot number below the one that
its witnesses knew, and been refused at each later boot. It now goes above any boot that a count names.

**Left open.** A cluster of three stores has no other group. And a count that arrives after the boot has finished is ignored, so a node that was paused just then can't help.
