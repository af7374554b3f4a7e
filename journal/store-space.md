# Less disk: smaller pages, earlier cleaning, and deleted rows

**The problem.** After 50 million transfers a store held 16 GB for 7 GB of rows. Cleaning began only at twice the live
data, and a `DELETE` made the stores grow.

**Smaller images.** LZ4 had [given 1.2 to 1.5](store-engine.md), since a page's waste is not repeats: it is a header of 14
bytes for each entry, and keys that differ in their last bytes. Front coding removes that without a compressor. What is
still over 4 KiB goes through zstd, whose entropy coding also halves random hexadecimal text.

| One copy of | Before | After |
|---|---|---|
| 6 million transfers with their index | 440 MB | 201 MB |
| 22 million: live, and on disk, over three runs | 1,558 to 1,785 MB in 2,545 to 3,096 | 614 to 723 MB in 1,115 to 1,432 |

The node does it, once for three disks and the network. Compressing cold pages in the store's cleaner was rejected by
reasoning: three times the work, and no gain for the pages that are read most. In a profile of a node that loads
two pages a transfer, decoding was 4% and zstd 3%.

**Cleaning at 1.35.** Lowering the threshold was not enough. The cleaner's share of the writing rose by 2% for each 1% of
excess, which suited a threshold of 2; a test with steady overwrites reached 1.64. It now rises by 25%. The price is
writing: where a third of the data is rewritten all the time, cleaning is 30 to 50% of all bytes. About 400 MB of reserve, spare
segments and slack come on top, so a small store is above 1.5.

**Deleted rows.** A deletion is a delta, and the rows can leave the image only when no snapshot sees them. By then a large
table's leaves have been evicted, and nothing would ever load them again. Writing an image at once does not help, since it must
still hold the rows. So a node remembers the leaves that lost a quarter of a page, and visits them when the horizon has passed
(`cache/src/shrink.rs`). That also retires the empty ones. The list is in memory; after a crash those leaves wait for their next load.

**Smaller segments for a small store.** The reserve, the spares and the slack are about ten segments, so with 32 MiB each a store of 390 MB took
870, or 2.2 times. A segment is now a 128th of the files, from 4 MiB up, and cleaning starts at 1.3. With 14 million transfers on a quiet machine,
470 to 480 MB took 1.37 to 1.38 times that with all pages cached (three runs), and 1.46 and 1.48 while few were. A store of 21 GB, nearly all written once,
had segments of 1.04 times its pages. The logs take about 200 MB besides.

**Sparse leaves were not merged at first** ([now they are](merging-leaves.md)). A page has no fixed size, so a sparse one costs about 100 bytes of disk and a visit in
a scan. A merge would have to move rows under the rules for ghosts, and that was not worth the risk yet.

## A boot that does not grow with the pages in use

A boot replayed eight times what an inventory wrote, and an inventory rewrote every section that had changed: for 30
million pages in use, tens of gigabytes. Taking inventories more often would have written more index than data.
So a section is now saved as a patch when that is smaller, which makes the cost follow the writes, and an inventory starts after
1.5 GiB at the latest. A boot loads no section.

With `examples/history`, 10 million pages in use, on an overloaded machine, single runs:

| Pages of history | Boot | Bytes a write | Of them index |
|---|---|---|---|
| 10 million | 3.4 s | 34 | 6 |
| 30 million | 13.3 s | 34 | 5 |
| 45 million | 6.4 s | 47 | 17 |

The time depends on how far back the last inventory lies. These pages are 8 bytes, so a gigabyte of journal has about twice
the records that a bank's has.
