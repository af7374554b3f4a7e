# Transfers whose pages are not cached

**The problem.** With a long history, each transfer inserts into a leaf of the index on (src, id) that is in no
cache, and a statement reads ten more leaves. The first run of that (`5f12820`; 30 million old transfers, caches of
12 MiB) did 30,294 a second against 123,859 cached: 24%, at 565 µs of the servers' CPU a transfer against 158.

**What the profiles showed, and what was done.** The changes were measured together.

| Found | Change |
|---|---|
| The page lanes were saturated, reading 11 pieces a transfer | [real sections, and joining deltas](store-index.md) |
| A third of a node was loading: each delta became a loose version, only to be folded | new keys go straight into the packed rows |
| 4,800 bytes a transfer between nodes, against 630: copies of inner pages, dropped before their next use | with no room for a copy, the operation goes by way of that page's owner |
| One use protected a page as well as a hundred, so the stream of leaves could push out the accounts (reasoned) | the clock counts uses |

**Afterwards** (`ad12424`, but only 12 million old transfers, and caches of 8 MiB): 44,755 a second at 393 µs, with 6.7
pieces and 765 bytes between nodes. That is about 36%, and still short of half. Next to try: reads that don't wait for the page
lane's sync, and more threads in that lane.

**Not reading the leaf at all** was considered, since the new key is known to be absent. But the lock on it must be
where a scan will meet it, and only the leaf's fences say that the key belongs there: the parent's link is a hint, and
may be stale. A delta that is appended to the wrong leaf is a lost row. Nodes could keep the fences and version of
evicted leaves, about 100 bytes each, and lock on those. That is a second kind of owned page for every protocol in
`fusion`, and it was not built then. [It is now](hollow-pages.md).

## A node's memory

With a cache of 8 MiB, loading 20 million accounts took a node to 377 MiB. A `COPY`'s rows were installed as loose
versions, at about three times their size, and then packed; now they are packed at once. The rest is the log, which a node
keeps up to 64 MiB of, and the allocator, which holds freed memory for four seconds: with 8 nodes the peaks were 169 to
216 MiB, and 121 to 176 with `MIMALLOC_PURGE_DELAY=0`. **It did not help the peak.** With 24 nodes the
load went from 14.5 to 9.1 s, and the peak from 377 to 453 MiB. Our guess is that memory now turns over faster within
the allocator's delay. That delay was left alone, since we have not measured what a shorter one costs a transfer.
