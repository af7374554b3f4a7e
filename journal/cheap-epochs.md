# Epochs that cost the same for any cache

**The problem.** A demoted node is home to nothing, so it listed all its pages behind a barrier, at its own slow pace. With 2.7 GiB a thread and a tenth of a core, that closed the cluster
for 0.39 s, and with 7 GiB for 0.63 s. Each epoch also walked every directory and all outlines. On 24 machines, five nodes were demoted nine times in a minute.

| Option | What decided |
|---|---|
| Open, and hold only the operations on buckets that have moved | Nearly every client soon needs one, so the wait would only change its name |
| Keep the old homes until the lists are done, and then switch | The slow node stays home for longer, and each eviction of a page must be told to two homes |
| Ask the former home | It knows only the last epoch, so epochs that overlap need a second way |
| Ask every owner that has yet to finish | A newcomer would ask 95 shards about each page |
| **Ask the owners that have pages in that bucket** (`listing.rs`) | A count for each bucket costs two bytes, and debts simply carry over to the next epoch |

Three smaller costs went too. A former home drops its entries and outlines in steps, and at once only if it may get a bucket back before it has finished. A newcomer's lots are drawn when a bucket is first needed.
And the others enter a demotion's epoch only when the slow node has, as they do for a join.

**Pages do not carry their era.** A dozen places would have had to check it before they touch a page's locks. Only an eviction walks the cache now, and it fetches each page's few lines ahead.

**Flapping.** A node that is slow only under load looks well as soon as it has none, and got its share back after 4 s. That time now grows with how little the cluster misses the share, to 32 s for one node of 24.

**A demoted node still gives up its cold pages.** Its roles and hot pages go first, as before. To keep the rest would make each first use wait for the slow node, 10 ms or more, where the stores take about one.
A share in proportion to a node's speed was not built: a transfer waits for the slowest of its owners, however small that one's share is.

**Measured,** with 100,000 pages a node, on four busy cores. One run each. The node was stopped for 90 ms in every 100.

| Closed for, in ms | Demotion | Its end | Leave | The leaver's exit |
|---|---|---|---|---|
| Lists behind the barrier | 231 | 6.1 | 22.6 | 1.7 |
| Lists with the cluster open | 4.0 | 4.7 | 3.1 | 2.3 |

**An open cluster is not yet a quick one.** In those runs the longest wait around the demotion *rose*, from 0.54 s to 0.97. The slow node spent its few milliseconds on shedding pages, while every load of one waited for its answer to a search.
It now lists first, and sends a page along with such an answer.
In two further runs the longest wait was 0.54 and 0.69 s. They were closed for 4.9 ms, and for 99: the node may be stopped between the two barriers, and both still wait for it.

**With 7 GiB in each cache,** and 300 million generated transfers, `demoted-large-cache` ran once as 3x1. Its five epochs closed the other nodes for 4.1, 3.5, 2.2, 1.3 and 2.7 ms, and the audit passed.
The longest wait was 0.9 s, around the demotion.

**Later.** The switch for the old listing was deleted. A cache that one step covers is still listed at once, and a fifth of the simulator's seeds run so.
