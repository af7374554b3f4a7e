# Opening first, and replaying lazily

**The problem.** With history beyond the caches, nearly every transfer changes another leaf of an index, which stays unsaved for 4 to 12 s. After one of three nodes died at
24,000 transfers a second, the replay read 60,700 pages, and no one was served for 2.5 s. Every node also dropped its outlines, which cost a quarter of the rate for a long time.
[An earlier entry](replaying-less.md) had put the gain of laziness at 0.25 s, but it measured with everything cached.

[The README](../crates/compute/cache/src/pending/README.md) has the design. These choices were made by reasoning, and only the one in bold was built.

| Question | Option | What decided |
|---|---|---|
| Which writes may a cached page lack? | Any; check each page against the sorted writes | It walks every cache and every outline |
| | Those under its locks when the era ended | Least work, but wrong for any write that takes no lock, such as a waived claim, and for the next such shortcut |
| | **Those above the watermark** | It rests on one fact that pruning needs anyway. They are about 0.15 s of commits, but their pages must be read before anyone opens |
| Who holds a pending write? | The home of the page that its parent names | The link may be stale, and the true leaf's home would never know |
| | Whoever read it in a log | Each load would ask every shard |
| | A keeper for each range of keys | The ranges must be agreed before the dead node's log has been seen |
| | **Four keepers for each tree** | No agreement at all: each says afterwards what it has |
| When does a keeper forget a write? | As it hands it out | Two detours may ask for the same retired page, and the one with the empty answer may get there first |
| | **When a leaf says that it has it** | It also ends the many writes whose leaves were never lost |
| How fast is the drain? | 64 reads in flight for each keeper | Built first. On saturated cores the clients got 35% of their rate for 3 s |
| | **One for each home, doubling every 2 s** | It is quick while cores and disks are idle, and yields while they are not |

**What the design had wrong.**

- It had cached pages take their writes before the opening, and outlines dropped if a write falls within them. Both need a walk of the cache. Installing the newest writes by their keys does both jobs.
- It missed retired leaves. The keys that an heir has absorbed lie outside its stored fences.
- A replay that starts again must not go by a later watermark. We first took the latest among the members that had pages, which can rise once the first replay has loaded some. Reading found that, and the model now has it.
- An eager replay is still needed, as a bound on memory. A page that it has loaded lacks writes *below* the watermark until it ends, so the next replay must be eager too.

**Measured.** Three nodes, one store and the clients shared four cores, on a machine with a load of 100. There were 40 million old transfers, caches of 48 MiB, and 3,000 transfers a second. One run each.

| | Eager | Lazy |
|---|---|---|
| Closed for | 308 ms | 25 ms |
| Longest wait in the death's second, and in the next three | 474; 284, 241, 221 ms | 174; 52, 52, 44 ms |

At 5,000 a second those cores were full. It was closed for 77 ms, but the clients fell behind for 7 s: a third of the outlines die with the node, and the drain reads on top of that.
After an UPDATE of 1.5 million rows it was closed for 0.27 s. Keeping the outlines was not measured by itself.

**Attempts to break it.** Someone else read it, and ran four loads of 150 s against an exact oracle, with range deletes, TRUNCATE, REINDEX, spills and up to 540,000 pending writes, through about 85 faults. No row was wrong.
One campaign with caches of 2 MiB on starved cores gave no verdict, because a spilling DELETE took over 50 s. That was not traced. The simulator raised one false alarm: its checker took a repeated retirement for one in doubt, though the first had reached a quorum.

**Open.** A write above the watermark whose page all stores have lost still keeps the cluster closed, and a pending one holds all logs until its table is dropped.

**Evictions in a row.** On a quiet 32-core machine, five nodes took 12,000 transfers a second, and one was stopped for 450 ms every 2.5 s. In three runs of 32 s each way, the whole rate was kept.
The p99 of the worst second was 341 to 383 ms at the first eviction and 483 to 551 at the tenth. With an eager replay it was 371 to 419, and 570 to 689.
`killed-uncached` and the demotion with 7 GiB ran beside those, and met their time limit before they had a result. So neither goal is shown at its full size.

**At full size, the goal is still not shown.** `benchmarks/run killed-uncached --shape 3x1 --no-system-calls` ran once at `d277e0fb`, alone on 32 cores. The host was busy: the cores waited 161 s for it in a run of 323 s, and it kept 6% of the measured time.
The cluster was closed for 145 ms, 64 transfers were unknown, and the audit passed. But it served only 6,400 to 8,200 of the 12,000 offered a second *before* the death, with a p99 of 1.8 to 2.4 s.
The death's second had 2,626, the next four about 5,000, and the longest wait grew to 8.5 s. So the waits measure a backlog. The load alone takes 230 s; try again at a lower rate.

**Again, with generated history,** one run as 3x1, with `late_installs` on. It carried the 12,000 a second at a p99 of 24 ms. The death closed the cluster for 167 ms, where 100 are wanted.
The two survivors then did 7,400 to 8,900 a second for eight seconds, and 11,000 to 12,000 after that, so **95% was not back in 2 s.** At about 200 µs a transfer, that rate is all that two threads can do.
A run at 8,000 on six cores, of which the host kept 30%, was behind before the death. The case needs more nodes, on a quiet host.

**After a rollout** every cache is empty (`rollout-uncached`, one run). The longest wait was 0.98 s. The next second had 94% of the 12,000 offered, and the backlog was gone 9 s after the pause.

**It lost commits in 0.6, and is off.** See [the bug](bugs/heir-takes-pending-inserts-for-repeats.md), and [what became of late installs](no-late-installs.md), which also has the cost of the eager replay.
