# Old snapshots: who gives way

**The problem.** A node named at most 64 old snapshots to the others, and a 65th held back all pruning,
for up to an hour. One session with 70 cursors thus made every hot row keep every increment, and each
checkpoint wrote them all again. With four hot rows the stores wrote 1,770 MiB in 30 s, and faster every
second, against 146 without the cursors.

| Option | Verdict |
|---|---|
| Name more snapshots | Only moves the cliff, and every round carries the names to every node. |
| Name ranges of timestamps | A cursor every 10 ms makes one range of everything. |
| Refuse a 65th cursor | Fails programs whose cursors read tables that never change. |
| Unnamed snapshots are not protected | **Chosen.** They still read what has not changed, and otherwise get 40001. |

**Who is named** is then what matters. By age alone, one session could take all places, and a report
beside it would fail. So places go round the transactions, newest snapshot first. Under overload there
can be more slow statements than places, and failing those would add retries just then. So a
transaction's newest snapshot may hold back pruning for five seconds.

**Names cost too.** 256 from each of 24 nodes, on a page of 100 busy rows, would be 30 MB in each image
(an estimate). So a leaf has a budget for kept versions as well (`Leaf::thin_kept`).

**After.** The stores wrote 35 MiB in 30 s with 70 cursors (14,000 commits a second), and 115 MiB with
2,000 (26,000), level from one ten seconds to the next. The machine was busy, so only the bytes for each
commit compare: about 1,800 before and rising, and 90 to 150 after, as without cursors.

**Age is not read from the clock.** The simulator's seed 24100 jumped a clock, and a snapshot of 200 ms
was dropped as too old. Snapshots now age only from round to round, by at most one interval each.

**Not changed.** As in PostgreSQL, one old snapshot keeps deleted rows' traces, so a queue is slower to
scan while it lives.
