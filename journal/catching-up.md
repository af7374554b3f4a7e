# Catching up from the spool

**The problem.** At 150,000 transfers a second, a backup that had been stopped for 50 s fell to 143 s behind and took 13 GB. A tester showed the same on one machine, with round trips of 100 ms and 1.5 MB a second.
Every question to a node opens a link, so it costs three round trips before any work, and a large answer about eight more for TCP to get up to speed.

## What was in the way

| | Before | Now |
|---|---|---|
| Reading the spool | One scan after another | 32 at once, and the next 32 MiB while a segment is stored |
| Merging it | One thread | Cut at records, and decoded side by side |
| Writing it | 1 MiB a commit, each under the lock of the spool's row; a rest of 0.5 s after each batch | 16 commits share that lock; the next batch is read meanwhile |
| Reading a shelf | 1 MiB a round trip | 4 MiB |
| One reading of the logs | Up to 96 MiB of each, and all of a dead node's | About 48 MiB of all together |
| Leaving the spool | Batches came every 0.5 s, so a slower backup never saw its end | They wait for four of the backup's steps, up to 10 s, unless a log is long |

## Options

- **A budget for each log,** as a share of the whole. One busy log among 192 would then give 256 KiB a batch. Weighed on paper.
- **Asking for outlines first,** to choose the span exactly. It is a new message, which 0.6's nodes don't know. So the reader cuts the span as entries arrive, and may fetch some that it then drops.
- **Keeping links open.** It would save the most round trips. But 0.6's nodes hang up after one answer, and a caller could not tell that from a death during its request. Not tried.

**A wrong guess.** That reading side by side was the whole fix. With that alone, the tester's script ended 29 s behind in one run and 10 s in the next. A trace showed that the restarted backup had waited 12 s for its
predecessor's silence, since its own round trips did not count as time. And a batch's commits took 5 s under the one lock.

## One run

Transfers at about 11,000 a second on three nodes, 5 ms between servers, with a debug build on four cores of a crowded machine. The backup was away for 75 s, and a node was killed meanwhile: the longest wait was 1.0 s.
The backup had caught up 10 s after its start, took 620 MB at most, and a moment of the outage passed `restore --dry-run`. A run with 60 stores and a sixth of the clients caught up in 8 s, and `tidepool check` then took 5 s.

## What is left

At 100 ms a segment takes about 7 s, nearly all in round trips, so such a backup stays 8 to 15 s behind. None of this has run at 150,000 transfers a second, or with 204 stores.
