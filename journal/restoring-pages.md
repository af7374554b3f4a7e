# A restore writes pages, not rows

**Problem.** A restore committed its rows, and ran at 57 MB/s on a crowded machine, no faster with many jobs than with one. Each row was logged three
times, claimed, sent to its owner and installed. Each page then split, which wrote it again and moved it. Reading and
checking the archive was a fourteenth of the time.

| Option | What decided |
|---|---|
| Make commits of many rows cheaper | COPY has had that work done ([bulk loads](bulk-loads.md)), and a restore was already as fast as COPY |
| Keep pages in the backup | A backup would be tied to the page format, and its pages are not of one moment ([backups](backups.md)) |
| The nodes make the pages | It would use their cores. But it needs a new task, and so a new format; a node's death would matter again; and the rows would travel to them uncompressed, which is two thirds of what three compressed copies weigh |
| **The command makes the pages, and writes them to the stores** | Below. Only this was built |

The rows are sorted, no one reads the trees yet, and the check has gone through every file anyway. So the check also
counts each piece's pages, which gives every page its number and its neighbour's before the first is made. Files can then
be made into pages in any order, and twice.

**A wrong first plan** was to give each piece a block of 1,024 numbers and save the counting. A store's index has a line
in memory for each such block, and would have had seven times as many.

**The third copy.** A node does not wait for the third store, which catches up by itself, slowly. After a restore at full
speed it would have been hours behind. So each file waits a while for it too.

**What it costs.** The caches start empty. And one machine does the work, about 12 s of processor time for each GB. Where
that or its network is the limit, the next step is to share the files among several such commands.

**Not changed.** The commits since the base still go through the nodes, and a standby still applies them in one stream. On a
crowded machine the standby took 274,000 transfers in 7 s.

**Measured** with `benchmarks/measure-backups 12000000 --cache-mib 4096`: 1 GB of rows, three nodes and three stores on one quiet
machine of 32 cores. Three runs each, alternately, in MB/s. They last only 1.5 to 4.5 s, and include starting and checking.

| | Before (75caeea) | After | Wanted |
|---|---|---|---|
| Restore | 227, 220, 220 | 479, 502, 461 | 500 |
| Backup | 397, 405, 395 | 643, 593, 646 | 370 |
| Backup, with empty caches | 356, 357, 354 | 436, 442, 446 | 370 |

So the 57 MB/s above were mostly the crowded machine's, and the gain is a factor of two. The backup now receives on many
threads, copies less, reaches its pace in a few steps, and does not wait out the last second. The last two save
a fixed time, which a large backup won't notice.
