# What a commit's sync waits for

**The problem.** The log's sync is a third of a commit's latency, and the kernel counted 57 KB written for
each transfer where the stores counted 800 bytes.

**Large folios.** The kernel caches a file in units as large as the writes, or the reading ahead, that
first filled it, and a recycled segment keeps them. 1,500 synced writes of 9 KB, on a busy machine:

| The file was cached by | CPU a sync | Counted as written |
|---|---|---|
| writes of 16 KiB | 136 µs | 25 KB |
| reading it through | 186 µs | 480 KB |
| nothing (`O_DIRECT`) | 129 µs | 13 KB |
| nothing, and it grows | 377 µs | 13 KB |

So writes are now cut into 64 KiB, and reading ahead is off. The count fell to 1,600 bytes a transfer. It
was mostly a miscount, and not the cause of any tail.

**Waking up.** A sync sleeps 2.3 times, and on busy processors each waking waits for some other thread's
slice to end. With four spinning processes on three cores, the variants in turn, 1,200 syncs each, mean µs:

| | Buffered | `O_DIRECT` | `O_DIRECT` and `O_DSYNC` |
|---|---|---|---|
| default slices | 1,090 | 970 | 1,045 |
| slices of 100 µs | 676 | 664 | 594 |

We had expected `O_DIRECT` to be the gain. It is the scheduler, so the log's thread asks for short slices,
and the files stay buffered. A second thread, to sync while the first talks, was not built: it would add two
wakings to each round.

**Page syncs.** The page lane synced whenever a node had sent something, which 24 nodes do 1,200 times a second, on the
disk that the logs wait for. No commit waits for a page, so it now syncs every 8 ms or 256 KiB unless a read
or a fence is waiting: 130 to 140 times a second.

**Deleting.** Removing a dead store's 4 GB from a disk that is mounted with `discard` gave that second a p99 of
44, 95 and 141 ms in three runs, against 14 to 16 ms when the files were only moved aside. The janitor now pauses after each segment that it unlinks.
