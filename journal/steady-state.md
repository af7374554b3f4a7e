# The steady state beyond the caches

**The problem.** With history ten times the caches the rate was 52% of the cached one. After 100 s reads doubled, and the stores wrote 2.4 to 7 times as much.
The cause had been read from the code: a hollow page at its limit of deltas is read only to be written whole.

**That was the smallest cause.** We removed the limit first, and reads went from 1.55 a transfer to 1.52. So we counted every load by its tree and its operation.
The case is `history-uncached` at an eighth of its size: 3 nodes with 8 MiB each, 1.75 million old transfers, 100 s, on a busy machine. Of 1.55 reads:

| Reads | Why | Change |
|---|---|---|
| 1.05 | Statements read old rows | None is possible |
| 0.35 | The outlines had outgrown their third of the cache, and any of them was dropped | They take the room of pages that are used once. One that has never served goes first |
| 0.07 | After a split, a stale route led to the left half, which was read only to find its right link | The outline has that link |
| 0.06 | Splits: the leaf, its new half and its parent | None |
| 0.03 | The limit of deltas | Folding, which was deleted again |

So reads double in a long run because history grows, and the cache does not. An eighth of the leaves of the history itself had outlines with filters, which no insert would ever use.

| For a transfer, single runs | Page reads | Images | Bytes of pages that three stores wrote | Of them, cleaning |
|---|---|---|---|---|
| Cached, 40 s | 0 | 0.09 | 1,550 | 250 |
| Before | 1.55 | 0.16 | 4,500 | 2,400 |
| Folding, and later cleaning | 1.52 | 0.15 | 2,770 | 670 |
| And the three changes to outlines | 1.19 | 0.10 | 2,370 | 590 |

## Folding

| Option | What decided |
|---|---|
| Stores apply deltas to images, as Aurora's do | They would need the pages' format, the horizon and the rules for intents, in two releases at once. One version would no longer be the same bytes everywhere |
| No limit, and no folding | A leaf takes about 130 entries before it splits. The index would hold 2.7 times as many pieces, and a read would fetch as many |
| Stores join small deltas as the next one comes (built) | A delta that adds a row is hardly larger than that row in an image. It is the record that the cleaner already writes, so no stored form changes |

Sixteen deltas were joined if they were in memory, and otherwise at 80 pieces. **It did not pay, and was deleted** (the commit "Delete the folding of deltas").
It spared about 2% of the reads. In another's pair of runs of 70 s, reads for a row fell from 0.012 to 0.010, and the stores wrote 13% more. The last two rows above, and the run below, still had it.

## Cleaning

Cleaning began when the files were 1.3 times the live data, on any disk. History that never changes shares its segments with deltas that soon die, so the cleaner moved more than the nodes wrote.
The files may now grow to 1.8 times, but only into a quarter of the free space. A disk that fills is cleaned as before. Separate segments for cold data [would upset the order of a replay](store-cleaning.md).

## Ten minutes

**The goal of 85% is missed: it is 66%, and 63% in the last three minutes.** `history-steady` and `history-cached` ran at the same time for 570 s, at half their size, each as 12x1 on 13 cores of one machine.
They shared its disk, which favours the ratio. The host kept 16% of the time, and the build had no link-time optimization. It is one run, and both audits passed. The old code did not run beside it.

| | Cached | Beyond the caches |
|---|---|---|
| A second: in all; in the last three minutes | 19,701; 21,600 | 13,029; 13,700 |
| CPU for a transfer, µs: nodes; stores | 390; 61 | 515; 177 |
| Page reads; deltas | 0; 0.93 | 0.90; 1.91 |
| Bytes of pages that three stores wrote; of them, cleaning | 1,210; 200 | 1,850; 510 |
| Commits that kept their early timestamp | 99% | 17% |

The rate did not fall with time. Reads rose from 0.85 a transfer to 1.02, and cleaning to about 970 bytes. The machine was slow, so the history grew only from four times the caches to about seven and a half.

What is left is a read of the disk for each old row of a statement, twice the deltas, and a second trip for most timestamps. Why those are lost was not traced. Early draws are rationed once one in sixteen is wasted, so start there.

## What failed

- **Twice the busy pages as a margin** left the outlines nothing. A page of accounts is mostly unpruned versions, and those pages took 40% of each cache.
- **Evicting newcomers first** (bimodal insertion; the commit "Try evicting newcomers before the clock's victims"). Pages of accounts were evicted now and then, and we blamed them for lost early timestamps.
  With the slower clock every page that got in looked busy. Reads rose from 1.19 to 1.46, and as few commits kept their timestamps.
- **Not built: keeping dirty hollow pages until they are due.** In this case a leaf gets an entry every few seconds, so that would save deltas. With 30 million leaves it saves none.
