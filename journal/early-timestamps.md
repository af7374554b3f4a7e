# Taking the timestamp beside the claims

**Problem.** A pipelined transfer took three round trips in a row: claims, timestamp, log. Under load
the timestamp's was 2.4 to 3.5 ms of 12, although the coordinator only adds one to a counter. What a
hop costs is the wait for the next round at each end. And since a client has one transfer in flight,
latency sets how many clients it takes to keep the cores busy, and so the throughput at a given p99.

| Option | Verdict |
|---|---|
| Make the coordinator quicker | Measured before, with no gain ([where the CPU goes](where-the-cpu-goes.md)). |
| Serve timestamps from the relay's thread | Reasoned: it would halve the wait, and only with a relay. |
| Derive the timestamp from what the owners have seen, and tell the coordinator while the log syncs | Reasoned. Timestamps would no longer be unique or dense, the watermark would need a new argument, and there are as many messages. |
| Ask early, and check against a Lamport clock that every frame carries | Reasoned, and nearly built. See below. |
| **Ask early, and let each page say whether anyone could tell** | Built. |

**The Lamport clock was wrong.** A node would raise its clock before it used any timestamp, and a
commit would keep its early one if that was above the clock of every grant. That respects all that
the nodes know of each other. But clients also talk. A read of the newest row has no timestamp, so a
client could hear of commit 11, read a row without commit 10, and yet some snapshot would hold 10 and
not 11. PostgreSQL never shows that.

So the rule is about real time: the lock might as well have been there since the timestamp was issued.
A look at a page is dated by the rounds that the cluster has anyway (`compute/cache/src/floor.rs`). That is
coarse. For about 150 ms after any read, commits to that page take the old three round trips.

**Measured**, 24 nodes with the relay, 1,200 clients, single runs of 4 s on a busy machine:

| | `workload` | p50, ms | `pgbench` | p50, ms | wait for the timestamp |
|---|---|---|---|---|---|
| after the claims | 101,700 to 117,100 | 9.9 to 10.9 | 91,100 to 95,100 | 12.2 to 12.7 | 2.9 to 3.6 ms |
| beside them | 137,300 | 8.2 | 106,800 | 10.6 | 0.2 to 0.3 ms |

Between 95 and 100% of payday's commits keep their early timestamp (`tidepool_early_commits_total`).
One that doesn't has wasted a number and no time. Eleven bugs were planted in this and in the relay, and
the simulator catches them all, now that it has clients which set out to undercut a slow claim.
