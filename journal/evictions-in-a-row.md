# Evictions in a row

**The problem.** One of five nodes in turn is stopped for 450 ms, every 2.5 s, under 6,000 transfers a second. The replay grew from 55,000 writes to 622,000
by the eighth eviction. With a history beyond the caches, nothing committed after the seventh. With a checkpoint lag of 1 s nothing grew, which pointed at the pages.

| Option | |
|---|---|
| Write replayed pages within 250 ms | Kept. A replayed page holds all logs back, and waited 4 s like any other. |
| Let a survivor's word hold for earlier eras | Kept, with one range of timestamps for each era. Its departures outlast eras already. |
| Retire each former log by itself | Kept. All waited for the newest epoch's start to be saved, and each recovery read them again. |
| Give a replayed page its commit's timestamp as its mark | Reasoned. The oldest replayed commit is about where the logs are held anyway, and each eviction loses some such page again. |
| Write *all* dirty pages after a recovery | Reasoned. It would do alone, but a large table has one change to a page, and 12 s of writes would meet the clients' backlog. |
| Remember that a replay has been saved, and skip its writes | Designed, not built. What is repeated lies within one lag, and mostly finds its page cached. |

**The trap.** A write that was on its way when an era ended may have been installed anywhere, though its node remembers the owner that it locked at.
So a word holds only up to each era's last watermark. [The first design](replaying-less.md) could not show that rule's worth. Now a scenario loses the write
without it (`custody_covers_replayed_writes`). The simulator did so once, at its 754th seed, and on a later build not in nine minutes. It needs an ambush for that.

**Wrong guess.** That only a replay leaves the mark zero. A newcomer knows no watermark until its second round, so each evicted node that came back
held the logs for another lag. Its mark is now the epoch's start. A first form of that gave a commit of an earlier epoch *that* epoch's start, which an assertion caught.

Thousands of writes replayed by each recovery, on four cores that had other work too. The first three changes were not measured apart.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before | 55 | | | | | | | 622 |
| The three changes | 41 | 107 | 171 | 40 | 86 | 144 | 50 | 129 |
| And the newcomer's mark | 42 | 55 | 51 | 57 | 87 | 45 | 63 | 112 |
| The same again | 41 | 33 | 63 | 59 | 67 | 44 | 42 | 92 |

The same pauses at 20,000 transfers a second, with release builds on 32 cores, three runs of 24 s each. The host kept 7 to 167 core-seconds from each whole run.

| | Before | After |
|---|---|---|
| Commits a second | 13,600, 16,000, 17,900 | 17,800, 19,200, 19,300 |
| p99 at the first eviction | 0.4 s | 0.4 to 0.5 s |
| p99 in the last second that had commits | 6.4, 3.9, 1.7 s | 2.8, 1.3, 1.1 s |

**Open.** The eighth recovery still costs two to three times the first. By then nodes are evicted for the second time, and sit out a probation, so fewer
carry the load and each death takes a larger share. That is inferred, and not traced. On the four shared cores some clients waited 7 s. 

**Ten minutes.** `evictions-in-a-row` ran for 600 s as 5x1 on six cores, once, with `late_installs` on. Through 237 evictions it did 5,997 of the 6,000 offered a second, and its audit passed.
Recoveries don't add up. The first eight closed the cluster for 34 to 178 ms, and the last eight for 30 to 125. The replay took about 30,000 writes a second in the first two minutes, and 42,000 to 44,000 in the last five.
But other benchmarks shared the machine at first, while its host kept a third of the time. The rate then fell to 64% for 50 s, and clients waited up to 35 s until that backlog was gone. In the last five minutes the whole rate was kept.
