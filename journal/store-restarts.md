# A restart that costs what it missed, and a shorter silence

**The problem.** A store of 21 GB took 38 to 50 s to return after a short stop ([the run](three-hundred-gigabytes.md)). And for 30 s after a machine was lost, any other store's restart stopped the cluster.

## Catching up

A few seconds of random writes touch nearly every section of the index, so every page was listed.

| Option | What decided |
|---|---|
| Finer digests | They change the tables' format, and cost memory for each section |
| A ring of recent writes at the peer | 40 bytes a write: 64 MB would last 8 s at the peak rate |
| **List only the pages whose last piece lies late in the peer's journal** | The index has that already. It costs no memory, and outlives eviction |

The peer notes where its journal was when the other's count of batches last rose, less a second or two. That is only a guess, so the digests are compared in a second pass, as before.
Nothing about safety changes. The planted bug `recent_pages_trusted` leaves that pass out.

The other part was the replay, of up to 1.5 GiB whatever the size. An inventory now starts after a 64th of the files, and at least 128 MiB.

**Measured** with `examples/load --nodes 4 --kill-at 6`, which stops a store for 2 s. Each figure is one run of a release build, read to the second, with everything on four cores of a busy machine.
The two changes were not timed apart.

| Pages, and writes a second | Ready after, before | Now |
|---|---|---|
| 8 million of 16 to 32 bytes; 5,000 | 11 to 12 s | 2 to 3 s |
| 4 million of 64 to 128 bytes; 30,000 | 5 to 6 s | 4 to 5 s |

The first has more pages than the store of 21 GB, at about its rate, but its files are 430 MB and cached, and its network is the loopback. The second misses some 100,000 pages.
In the stores' test, 500 missed pages of 4,000 have under 1,000 listed, where all were.

**A wrong measurement.** The first runs took 15 s to read 700 MB, and the earlier inventories tripled the writing. `examples/load` numbered its pages by their low bits, so each had a section
of its own: [the old trap](store-index.md). It now numbers them as nodes do.

## Silence

Stores heard of each other only in comparisons, which can be minutes apart. They now send heartbeats twice a second, and the limit is 5 s, for Raft's voters too. A sweep of the silent peer no longer holds up the one that
lets a store stand in.

The price: a store that is paused for 5 to 30 s now needs both peers to come back, so if another dies in that time the cluster waits for it, where it used to go on. 3 s would widen that, and 5 leaves the other 5
of the promised 10 s for the sweep.
