# One read of the disk for a page, and none for an insert

**The problem.** With history ten times the caches and the stores' files cold, throughput was a fifth to a quarter of the cached one.
We counted first, for one transfer with a tenth of a statement: 6 nodes, 12 million old transfers, on a busy machine, single runs.

| | Cached | Before | After |
|---|---|---|---|
| Pages read by nodes | 0.01 | 2.34 | 1.29 |
| Pieces read by stores, the cleaner's included | 0.05 | 8.8 | 2.3 |
| Reads of the disk, and their bytes | none | 6.5; 36 KB | 1.4; 11 KB |
| Bytes of pages written by three stores, and of them cleaning | 310; 0 | 4,990; 2,720 | 2,570; 1,590 |
| Commits that kept their early timestamp | 83% | 3% | 55% |
| CPU of nodes and stores, µs | 168 | 571 | 339 |

**What waited for what.** The disk's queue was full of reads, each commit's log waited behind them, and a third of the processors were idle. Only
1.2 of the 6.5 reads were of pages that someone wanted to see. The others had three causes.

1. *Each transfer read a leaf of the index only to add to it.* Loading also counts as a look at the page, which cost the commit a second timestamp.
2. *Every delta was a read of its own,* for nodes and for the cleaner.
3. *Every leaf of the history was in two pieces,* since an empty delta follows each split.

**For the first** (`compute/cache/src/hollow.rs`):

| Option | What decided |
|---|---|
| A tree of pending inserts, like InnoDB's change buffer | Every scan would have to look there too, and it needs locks and recovery of its own |
| Append the delta by the parent's link | That link is a hint, and a delta on the wrong leaf is a lost row |
| A second kind of owned page, known to every protocol | This is why we [had not built it](cache-misses.md) |
| **An ordinary owned leaf without its rows, and a gate** | Three actions pass the gate, and all else fills the page first. Splits, moves and images needed a line each |

**For the second** (`storage/store/src/journal/kept.rs`):

| Option | What decided |
|---|---|
| An image at each write | 3 KB to three disks for each transfer |
| Join deltas sooner | A join must read them, so each is still read once |
| A cache of whole pages in the store | The kernel has one, and it would only be more cache |
| **Copies of small deltas, by location** | About 80 bytes each. They can't go stale, and the cleaner and peers gain too |

The third needed only a payload of no bytes, which is never read.

**Not built.** *A scan-resistant cache:* the clock already counts uses, and the accounts stay. *Deeper queues:* the disk was full already. *Readahead:* a statement's rows lie
at random; a job does now read neighbouring pieces together, which helps the cleaner and catch-ups.

**Measured** on a quiet machine of 32 cores with one virtual disk: 24 nodes, 200,000 accounts, 14 million old transfers, `CACHE 1000`, a statement for every ten transfers, 1,440
clients, no link-time optimization. Uncached means 4 MiB a node, and the stores' pages dropped from the kernel's cache twice a second. Runs of 10 s, in turn; all audits passed.

| | A second | p99, ms | Pieces read | Wait for the log, ms |
|---|---|---|---|---|
| Uncached, before | 27,947; 29,554; 30,185 | 91; 84; 81 | 5.6 to 5.8 | 10.7 to 11.8 |
| Uncached, after | no result; 57,683; 61,147 | 58; 57 | 1.5 to 1.7 | 5.7 to 7.2 |
| Cached, after | 93,684; 114,154; 110,622 | 27; 24; 23 | none | 2.8 to 4.8 |

That is twice as fast, and **51 and 55% of cached, where 60% is wanted**. The first run reached our limit of 95 s before its result, on a host that was taking
processors away; the other two took 94 and 95. The cached case was not timed on the old code. Each store held about 35 MB of deltas, beside the nodes' 96 MiB of cache.

**What it costs.** Outlines take up to a third of a cache. A leaf must be read once in each epoch before it has one. An insert into a unique index must
still read its leaf, and so must a deletion.

**What is left.** The processors are now the limit: 280 µs in the nodes against 175, mostly for unpacking a whole leaf to read one row, and 90 in the stores against 18. Half
of what the stores write is cleaning, because leaves of the index share segments with history that never changes.

**Later: unique indexes.** Their outlines now hold a Bloom filter of the leaf's keys, so a new key needs no read. With idempotency keys, that spared 1.24 reads of a page for each transfer, and left 1.26.
