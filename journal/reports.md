# Reports: the owners sift, and one thread joins

**Problem.** TPC-H's queries were three times slower than PostgreSQL's at scale 0.1, and at scale 1 three of them didn't end.
Filters and partial sums already ran at the pages' owners. But a join brought every row of the large table to one thread,
which dropped nearly all of them.

| Option | Verdict |
|---|---|
| Run whole joins on every node, with exchanges between them | Not built. Every operator would need a form that ships, can be cancelled and counts its memory on other nodes. |
| Send the build side's hash table to the owners | Not built. An owner has a millisecond for a page, and each thread would keep a copy. |
| **Send a Bloom filter of its keys** | Built. A scan that lacks it is only slower, so it needs no acknowledgment, no lifetime and no recovery. |

A program travels with each page's operation, so a filter of 300 KB can't be part of it. It is broadcast once, and the
program names it. Since a join that filters reads its right side first, filters pass down a left-deep chain by themselves, and
the planner needed no bushy plans. It only had to try the largest table first, and to know what a dropped row costs.

**Three cliffs.**

- Q17 and Q20 run a subquery for each outer row, on a column with no index. The table didn't fit in a hash table, so each row
  scanned it. Now thousands of outer rows share one scan, filtered by their keys. PostgreSQL has this cliff too.
- Q18 groups six million rows by the first column of their key. The owners' sums outgrew memory, and it started again without
  them. Such groups come in order, so they are now passed on as they end.
- Q21 made 700,000 short scans before it applied the filter that keeps one supplier in 25.

**Wrong guesses.** That a short scan costs about what a lookup does. It costs three times as much, since each is carried by a
transaction of its own, and Q3 and Q7 were slower with 150,000 of them than with one pass over the table. And that the
catalog's list of an index's columns was complete. An index on the whole row has none, which an index build that decoded only
those columns showed at once. Increments had been trusting the same list.

**Giving way.** An owner used to spend up to a millisecond of every batch on programs. Now a report gets a microsecond for each
operation of short transactions in the last batch, and at least a page. With no others it gets 300 µs at a time.

**The table followed the report.** On 32 threads Q6 took 0.7 s after the load, 1.6 s after Q4, and 2.5 s in the second round, when Q1
took 13 s. I suspected timers and declined pages. But each of a join's short scans is a transaction of its own, so to a page they
looked like a node that keeps coming back, and it moved there. Soon one thread owned all of `lineitem`: 8,982 of Q6's 8,985 operations
were local at scale 0.1. Now a transaction that has had 2,048 operations, counting those that borrowed its snapshot, moves and
copies no page. That left 1,450 local.
