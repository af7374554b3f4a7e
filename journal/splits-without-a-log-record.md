# Splits without a log record

**Problem.** The starting design logs each split with its new images. At 150,000 transfers a second
we expected about 2,200 splits a second (10 MB/s of history rows and 4 MB/s of index entries), so
18 MB/s of images in the logs that commits wait for, nearly as much as the commits themselves. And
recovery would have to apply structure from all logs, in order, before it could apply any row.

**Options** (reasoned, not measured).

1. *Log the images.* One round trip to the stores for each split. The images are written twice.
2. *Order the writes.* New pages first, then the old page cut short. Two round trips for each split,
   during which the page goes on working, since pages stretch.

**Chosen: 2.** A log then holds nothing but commits, and recovery is one loop: install each write by
its key. That in turn made it needless to merge logs, or to know which pages were lost.

It cost three things.

- A page version that only one store has must be written back before use. We first meant to treat it
  as merely dirty. That is wrong here: one owner could see the cut page and give its right half to
  another node, die, and the next owner see the wide page, and two pages would cover the same keys.
- A split takes long enough for a busy tail to outgrow it again, so a split makes any number of
  pieces. Bulk loads turned out to need that anyway.
- A crash between the two writes leaks the new pages. Nothing collects them until the tree is dropped.
