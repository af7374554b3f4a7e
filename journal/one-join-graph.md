# Outer joins, EXISTS and IN are ordered with all other joins

## The problem

`benchmarks/run queries` times 117 written statements and 100 generated ones at a million rows, beside PostgreSQL 18. At first 108 of the 217 took over three
times as long and a millisecond, and 27 over a hundred times. Most of the worst had one of three causes:

- `IN (subquery)` always made all the subquery's rows, a million of them to test one. As a list of keys it always counted as ten.
- An outer join or an EXISTS kept its place, so a narrow table could not come before it. An EXISTS could start from inside only if it was the outermost, with nothing but equalities, in a statement that locked nothing.
- Every EXISTS passed half of the rows, so a LIMIT seemed to end at once a scan that in fact read the table.

## Choices

Only these were built.

- **One graph** (`plan/join_graph.rs`). A left, semi or anti join is a leaf that waits for the leaves which it reads. PostgreSQL also reassociates nested outer joins.
  Here a right side can be run again with its join's conditions pushed in, which finds most of those plans.
- **Starting from inside is one more first leaf:** the distinct keys, in slots of their own. The old way reused the subquery's slots, which is why no lock could be near.
  If the EXISTS has an inequality too, the keys only narrow the search, and the semi join still follows.
- **An uncorrelated IN becomes a join only if a value can be looked up in it.** Otherwise a set that is made once is as good, and a join would be built again whenever its tree is.
- **A skip scan needs no operator.** The sample names the first column's common values. The scan reads the wanted range under each, and the gaps between them whole,
  so it is right whatever the sample missed. Finding the values by probing, as PostgreSQL does, would be a round trip for each.
- Smaller: a left join that nothing reads goes, of two bounds the tighter counts, and a bound on `row_number()` or a LIMIT above `lead` ends a scan.

## What it gained

Three nodes of one thread on four cores of a busy machine, release builds without link-time optimisation, and the median of five runs. PostgreSQL has its better of two rounds.
A statement that was cancelled counts as done then. The executor was replaced between the two rows, so the mean is not the planner's alone. A run that shared
its cores with tests had twice as many slow ones.

| | Slow | Over a hundred times as long | Geometric mean |
|---|---|---|---|
| Before | 108 | 27 | 7.7 |
| After | 37 | 1 | 1.3 |

## What went wrong

- A comparison of rows gives its first column the same bound twice, once strictly. Taking the tighter of those made the range inclusive and its estimate too small, and a keyset page became a sort.
- TPC-H's 20th query went from 0.44 to 1.6 s at scale 0.1. Its IN was searched for each supplier, so the correlated sum inside could no longer share one scan. Such an IN now stays whole.
- With leaves of up to eight sources planned again, eight nested subqueries on 13 partitions took 0.1 s to plan. The limit is five.
- One of 3,500 random joins differed from PostgreSQL 18, which was the one that was wrong: its plan had removed a self-join, and lost a condition of an EXISTS with it.

## Left

- A page of groups with a HAVING reads everything. That takes an aggregate that streams.
- Estimates have no cost for the first row. So an EXISTS over a join may start from a whole scan's keys, where another order would find a row at once.
- `a = b AND a < 5` does not give `b < 5`.
- A fifth of a table is still read by its index, at two or three times a scan's cost. The scan would have no bound if the value turned rare.
- The rest is the speed of operators: whole scans, fetching rows by index, and partitions that are probed for one outer row at a time.
