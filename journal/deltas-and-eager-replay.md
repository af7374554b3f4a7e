# Checkpoints as deltas, and replaying before opening

**Problem.** Two targets pull against each other. Recovery has about 1.5 s once the lease has run
out, so it wants a short log. But 150,000 transfers a second dirty all of 700,000 pages every few
seconds, so a short log means writing them all the time, to a disk that we measured at 400 MB/s for
all three stores.

**Options for checkpoints** (the table is arithmetic).

| | Lag | Written, three copies | Log to replay |
|---|---|---|---|
| Whole images | 60 s | 250 MB/s | 36 million writes |
| Whole images | 4 s | 3,700 MB/s | 2.4 million |
| Deltas, and an image for about every 48 | 4 s | about 150 MB/s | 2.4 million |

**Chosen: deltas.** The first row nearly fills the disk and still can't recover in time. A delta is
the page's unsaved versions, which the page keeps anyway for its snapshots, so it needed no new
structure on the node. The price is in the stores: reading a page means reading its deltas.
`tidepool node --deltas-per-image 0` gives whole images, and `--checkpoint-seconds` sets the lag.

**Measured** with both at 4 s (`d2bb524`; 2 nodes, 1.5 million accounts, 5,000 transfers a second, one run each): the
three stores wrote 736 bytes a transfer with deltas, and 14,345 with images, at p99 27 and 30 ms. At 150,000 a
second that would be 110 MB/s against 2,150. A run of images with 24 nodes and a lag of 20 s did not end in its 75 s.

**Options for recovery.**

1. *Replay, then open.* Every node replays its untrimmed log by key, and lost pages are read then.
2. *Open at once, and redo a page on first touch.* This needs to know which page each logged write
   belongs to without reading the page. Inner pages are only hints, so for a dead node's records it
   can't be known, and there would have been two paths.

**Chosen: 1**, to be replaced if it proved too slow. We guessed 1.0 s for the replay. With 30 million
accounts, 24 nodes and 100,000 transfers a second, the cluster was closed for 350 ms, and the longest
wait of any client was 1.63 s, of which 1.3 s is the lease. So the second was never built.

**What went wrong.** A node was evicted in the middle of a bulk load, and the replay was still running
70 s later. The node had taken thousands of new links with it. Each of 65,000 installs in flight then
walked the same chain of pages, four steps at a time. We had thought of links as free to lose, and
they are, but not for many walkers at once. Now one *survey* walks and the rest wait for it
(`compute/cache/src/survey.rs`), and an inner page with more than a few new links is saved within 250 ms.
The same run showed that the evicted node's rejoining started the replay again from nothing. It now
goes on where it was.
