# Loads on slow links

**The problem.** On 24 slow machines a bulk load made stores fall silent. Three nodes were evicted, and the cluster was closed for 6 s ([the run](where-the-time-goes.md)).
We reproduced it on four cores, with a namespace for each process and `tbf` on both directions of each link: 6 nodes, 3 stores, 200 Mbit/s, and 18 COPYs of 50,000 rows at a time.
The first run evicted a sound node, and was closed for 17 s.

We expected leases that queue behind pages. **They do, and that is not fixed,** but no lease ran out for good. With 8 nodes and queues of 600 ms in the network, nodes were without a lease for a second or more in every run of the new build.
Leases have links of their own, but share that queue. Bulk would have to be paced by the leases' round trip. A longer lapse could still evict a node.

## The silence

A COPY's commit is one call of 4.5 MB. A node allowed a second for a reply, and more at 8 MB/s. But six nodes shared 25 MB/s. So each took the stores for lost, and one that happened to be idle was the witness against them.

| Option | What decided |
|---|---|
| Assume a slower link | Any figure is too high for some network, and delays the eviction of a node that really is cut off |
| Cut entries into small calls | A store would have to keep half an entry, which changes its protocol and its journal |
| **Ask TCP whether bulk is moving** (`net/src/congestion.rs`) | It costs nothing until a reply is 250 ms late. A store that hangs stops reading, and a path that passes only small packets moves no bulk |

With 8 nodes and stores at 150 Mbit/s, four runs each: before, 7 to 39 reports of a missing quorum, and an eviction in three; after, neither.
One of the later runs still had a commit of unknown outcome.
Large frames and the input of COPY now also count as filling a node's link, so it is not demoted for them.

## The closure

A recovery installs every write above the watermark before it opens. In a load that is most of a million rows, one operation each, behind the splits that they cause. Over 262,144 it turned eager as well.

| Option | What decided |
|---|---|
| Install a leaf's rows with one operation | Reasoned. It saves CPU, but the bytes still cross the slow links, and the pages still split |
| Less bulk in each log | One COPY for each node is already seconds of a slow store's link |
| Leave them pending | A cached page may lack them, and only a walk of every cache could tell |
| **Open, and let only their trees wait** (`recovery/installs.rs`) | Waivers already keep a tree out of use until each shard has settled it, also through epochs. The watermark waits too |

With a node killed in mid-load, the cluster was closed for 2.8 and 5.1 s, against 5.3, 17 and 20 without. **That is still seconds.** What is left is the time that the commits in flight need to cross the links,
before the dead node's log can be sealed, and then the reading of that log. Any commit waits about as long during such a load. A read of a log no longer asks all three stores just because it takes over 100 ms.

The same rule ends the closure for [a page that all stores have lost](bugs/replay-waits-for-a-lost-page.md).

**Traps.** An owner resolves intents in the background, and might have resolved half of a writer's. It asks for outcomes by itself, so that tree is never late.
An open transaction that has a lock in a late tree still keeps everyone waiting, until the tree is settled or the transaction has failed for the wait.

## The attempt to break it

A second reader followed every way to a tree that does not begin at its own shard: drawn keys, fresh rows, vacancies, the reading of prepared records, and the order of `Owing` and the barriers. None passes a late write.
Installs are seldom late by themselves, so a trial build held back two thirds of them in half of the trees, for up to 0.6 s. It passed 338 seeds of six kinds, with over 1,200 late replays, and 42 cluster tests of deaths.
So did five kills of real nodes with installs up to 6 s late, under statements that timed out on those tables. **It is on,** since it ends the closure for a lost page.

**That was wrong.** Late installs lost commits in three ways, and [were deleted](no-late-installs.md).
