# The feed, the standby and the import at the peak

**Problem.** A slot fell 3 to 4 s behind at 103,000 transfers a second, and a standby applied 61,000 ([the runs](workers-and-feed-measured.md)). At 150,000, a transfer may take 6.7 µs of any
one thread, waits included.

Every figure here is one run, on a machine whose 32 cores had a load of 45 to 370. CPU is from samples, and is more to be trusted than rates. **Neither goal has been shown to be met.**

**None of these changes is in the product:** they came too late to be audited. They are the commits before "Revert the feed's and the standby's tuning, which came too late to be audited".
The cluster tests of the feed, backups and the standby passed with them, as did 420 seeds, but both ran before locked rows were logged as edits. They have not been built since. [Most were made again later](serial-stages-of-followers.md).

## The feed

One thread read the logs, merged them, waited for the old rows (eight round trips in a row), compressed, and waited for a commit of each MiB. A slot's sender fetched, decoded and sent in turn.

| Four nodes on four cores, 13,400 a second | Lag p50, p99 (ms) | µs a transfer: capture | merge | decode | Nodes in all |
|---|---|---|---|---|---|
| Before | 619, 1,023 | 6.7 | | 2.6 | 192 |
| Stages side by side, and reads that pass writers | 351, 855 | 5.1 | 4.4 | 2.4 | 190 |

| Change | By itself |
|---|---|
| Merging on a thread of its own | 1.6 µs less on the capture's, but 2.8 more in all: rows are freed by another thread than made them |
| Compressing on other threads | It was 15% of the capture's samples, which would leave 4.3 µs. Not timed again |
| Storing a step while the next is taken in; parcels of 3 MiB | The capture waits for no commit, where it waited for one a MiB. Not timed apart |
| 1,024 keys a request, dealt evenly to all shards | Two round trips in a row at 150,000 on 24 shards, not eight. Counted, not timed |
| Reads at or below the watermark probe no writer, and leave no trace | 87% of commits kept their early timestamp, against 77%. Within the noise: runs without a slot had 67% and 87% |
| The sender decodes while it sends, and fetches 32 chunks, not 8 | Not timed apart |

**A wrong guess:** a first run had only 13% of early commits beside a slot, and the reads seemed to be the cause. A second had 77%, so the machine's load was the likelier cause.
Scanning runs of new keys, instead of reading each, was not built: stale routes at a tail would make that a round trip for each leaf.

## The standby

Turns locked each new row of the history ahead, so tens of thousands of locks lay on one leaf, and went with it when it split or moved.

| An archive of 716,000 transfers among a million accounts | Nodes | A second | Shards' µs | The tool's µs |
|---|---|---|---|---|
| Before | 12 | 24,300 | 106 | 7.1 |
| Appended rows as one gap; alike increments ahead; sorting instead of a B-tree; eight turns at once | 12 | 63,200 | 52 | 4.9 |
| Five at once | 12 | 69,000 | 50 | 4.9 |
| The same | 24 | 77,600 and 64,100 | | |
| Locking ahead 2,048 keys at a time (run beside the 64,100) | 24 | 70,100 | | |

The tool's gain is the sorting's, and the shards' presumably the gaps'. The last two steps are within the noise.
**A wrong guess:** that increments were what made keys late. As many were late afterwards as turns share, so with ordered ids payday seems to log its accounts as whole rows.

**What is left.** A turn of 8,800 transfers takes 40 to 230 ms to commit, and may take 58. The log takes 13 of those, and the timestamp 3. Its claims are withdrawn more than once a turn, presumably since the last turn's
installs have not arrived: they may linger for 10 ms. Sending a large commit's installs at once is the next thing to try.

## The import

Unchanged. On four crowded cores the source made 7,080 pgbench transactions a second, and the import applied 18,639, its start included. A source on all 32 cores has not been tried.
