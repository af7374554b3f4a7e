# The planner takes every table to be large

**Problem.** Join orders and indexes must be chosen with no row counts. Keeping them would need a
sampler, and plans that change under a running bank. This was reasoned, not measured against a
planner with statistics.

**Choice.** A wrong guess costs very different amounts in the two directions. Reading a small table
by key wastes some round trips. Scanning a large one costs minutes. So a join reads by key whenever
an index allows, and the order is chosen by how far each table's conditions narrow it.

What makes that affordable is that lookups by primary key go 256 to a request, each distinct key
once. On three nodes (a development build, on an overloaded machine), 100,000 accounts joined to 300
branches took 140 ms. The same lookups as a correlated subquery, one request each, took 321 ms.

**Sums at the owners.** The audit's sum over a million accounts took 358 to 406 ms on that cluster
when the pages' owners did it. With one write in the range, which forces the same statement to read
row by row, it took 705 to 753 ms. I had expected a wider gap, and did not profile why it is not.
In a release build on the in-memory engine, the audit's expressions
add 50 to 160 ns a row to the 110 of a bare `count(*)`.

**A wrong first plan: failing is enough.** At first any statement that outgrew its memory failed with
53200, which is allowed. But at 32 bytes a value, 64 MB is a sort of a few hundred thousand rows: an
ordinary month-end report. And with no statistics, a hash join may well build on the larger side. So
sorts, groupings and hash joins now spill:

| Operator | How | Why not otherwise |
|---|---|---|
| Sort | Sorted runs, merged once | Scanning the input again for each part needs no disk, but is quadratic |
| Grouping, DISTINCT, UNION | Groups that are in the table stay; other rows go to 16 tapes by hash | Spilling states needs them to merge, and `string_agg` does not |
| Hash join | A part of the right side at a time, replaying the left from a tape | Partitioning both sides is linear, but fails on one frequent key and on joins with no equality. Replaying is cheap in just the case that we guess wrong, a small left side |

On the same cluster, sorting a million rows by a 64-byte key through the disk took 6.0 s, and their
DISTINCT 2.9 s.

**A hole found while adding that.** A hash join had been trusted to keep the order of its left side,
so that a sort above could be dropped. Replaying loses that order. A join now promises it only if
its right side is known to be small, and then fails instead of spilling.

**Not solved.** Two large tables with no useful index join in quadratic time once they spill. A
correlated subquery makes a request for each outer row ([range-joins.md](range-joins.md)). A report that reads most of a
table through an unselective index is slower than a scan would be.

Since then the planner has got [statistics](sampled-statistics.md), and goes by these guesses only for an empty table.
