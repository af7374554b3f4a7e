# Outer joins, EXISTS and IN are ordered with all other joins

## The problem

`benchmarks/run queries` times 117 written statements and 100 generated ones at a million rows, beside PostgreSQL 18. At first 117 of the 217 took over three
times as long and a millisecond, and 29 over a hundred times. Most of the worst had one of three causes:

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
