# Reads that wait for nothing but their own bytes

**The problem.** With a long history a transfer reads two or three pages from the stores. The page lane had one
thread, which read each piece itself and held every reply until its batch was synced. So each read forced a
sync, and stood behind every other read that missed the kernel's cache. With cold files, 24 nodes did 4,000 to 6,200
transfers a second.

**Options.** Only the last was built; the others were rejected by reasoning.

| Option | What decided |
|---|---|
| Several page lanes in a store, each with a share of the pages | It multiplies links, fences, catch-ups and syncs, and each lane would still wait for its disk |
| Readers that share the index and answer by themselves | Every argument about fences and boots would need a lock in it |
| io_uring | Containers often forbid it, so threads would be needed as well |
| **One thread decides, and others wait** | A call is put off while a job fetches its pieces, and is then served from the start. That is only a slow network, so no argument changes, and the simulator runs the jobs in any order |

The same jobs read for the cleaner, the scrub and a peer that catches up. One more thread writes and syncs.

**Replies out of order.** A skipped number used to prove a loss. Now each reply names the oldest call that is still owed.
Reads go in calls of their own, so they don't share a reply with a write that waits for its sync.

**Hedging made overload worse** (reasoned). A read that took 30 ms was sent to all three stores, which triples the load
just when the disks are full. It now waits 200 ms, unless the chosen store has fallen silent.

**Fewer deltas for pages that come and go.** Joining a page's deltas at each read rewrites all of them, and came to
about three times what the nodes wrote. An index leaf's image is now about 3 KB, so such a page gets one after 16 deltas, not 48.

**Measured** on a quiet 32-core machine with one virtual disk for all three stores: 24 nodes with 6 MiB of cache each, 22
million old transfers (eleven times the caches), `CACHE 1000`, a statement for every ten transfers, no link-time
optimization. Three runs of 10 s each, in turn. "Before" lacks this and [the smaller pages](store-space.md).

| | A second | p99, ms | Pieces read a transfer | Wait for the log, ms |
|---|---|---|---|---|
| Files dropped from the kernel's cache, before | 6,234; 4,830; 4,048 | 345; 450; 535 | 14 to 28 | 3.0 to 3.5 |
| The same, after | 21,141; 21,776; 22,827 | 109; 90; 93 | 7 | 10.8 to 11.8 |
| Files in the kernel's cache, after | 45,689; 43,340; 41,455 | 46; 54; 51 | 8 to 9 | 3.4 to 3.6 |

The cached case did not fit into that session. Against the 124,000 of an earlier one, these are 18% and 35%, where 60% is wanted.

**What it cost.** The disk is now full of reads, and the log's sync went from 1 ms to 4.5 ms behind them. A job has since
been limited to eight reads at a time, which we have not timed. The remedy is a disk of its own for `logs/`.

**What is left.** In the third row the machine's processors are the limit: a transfer costs the nodes 380 µs, mostly
for loading 2.3 pages, and the stores 130. Only [not reading the leaf](cache-misses.md) would halve that.

## The log's own thread

We expected a writer thread to shorten commits too, since replies could go out during the next sync. Two runs each,
with 8 nodes at 15,000 a second on an overloaded machine (`b654d70` has the thread):

| The log is written by | Wait for the log, µs | p99, ms | Three stores' CPU a transfer, µs |
|---|---|---|---|
| a thread of its own | 2,424; 2,045 | 18.4; 15.6 | 73; 75 |
| the lane's thread (kept) | 2,152; 2,053 | 14.9; 14.0 | 54; 55 |

A sync took 0.5 ms of those 2 ms. The rest is the wait for the sync before it, and four wakings on busy processors. So **the log's
latency is as it was**, except that page syncs no longer follow every read: they fell from 1,590 a second to about 350.

## The four runs that never finished

Nothing hung. `tidepool workload run` audits the books before and after each case, and an audit took 4 s for 6 million
transfers, cached or not. With 22 million, a case of 13 s took about 50 s, and our own session ran out of time in the
same way. With 32 million and the loading, that accounts for the 150 s that were allowed.
