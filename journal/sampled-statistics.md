# Statistics are samples that each thread takes for itself

**Problem.** go-tpc's TPC-C ran 100 times slower than on PostgreSQL. `(w, i) IN ((..), ..)` used only the key's
first column, and so read a warehouse's whole stock. A prefix of the primary key beat an index that matched
every column, because [with no statistics](planning-without-statistics.md) both were guessed to be tiny.

**Keys.** I first meant to add a kind of key term for lists of rows, and another for comparisons of rows. Both
are ORs once they are bound, and so are their hand-written forms, whose repeated values arrive as different
parameters. So there is one mechanism: each way in which an OR can be true gives a range of keys, and the
ranges are merged at run time. The scan stays in key order, which keyset pagination needs.

**Where statistics live.**

| Option | Why not |
|---|---|
| In the catalog, written by a background ANALYZE | Each one is DDL: every node reloads the catalog and drops its plans, in the middle of payday. A table just loaded has none. |
| In a tree of their own | Needs an elected analyzer, counts of changes, and a place in backups. |
| **Nowhere: sample when planning** | Chosen. One request of 32 walks down the tree, for each thread and table, every 1 s to 5 min. |

On TPC-C's and sysbench's tables the row counts came within 3%. A statement that only looks up keys never asks.
ANALYZE records `reltuples`, and makes every node sample again.

**The sample is kept, not summaries of it.** Conditions on constants are tried on its rows, and the share that
equals a parameter is counted for just the columns asked for, so correlated columns need nothing special.
Counting equal pairs across leaves was not enough: a TPC-C district fills hundreds of leaves, yet seldom two
of the 32. The length of runs within leaves sees those.

**Estimates never choose a scan over a key with an equality.** `status = $1` matches nearly all rows for one value
and nearly none for the one that is asked for. A join that is costly anyway is planned for its very parameters.

**Correlated subqueries.** Rewriting them as joins works only for some shapes, and gets `count(*)` of nothing
wrong if done carelessly. Two things that know nothing of the subquery's shape replace that, and the range join too:

- Its first scan is started for 64 outer rows in one round trip (`execute/ahead.rs`).
- If that scan has no key to go by, its rows are hashed on the fourth run (`execute/repeated.rs`). Without that,
  go-tpc's consistency check had not ended after four minutes on 4 warehouses. With it, 2 took 15 s.

On TPC-H at scale 0.1, 21 queries then took 0.2 to 1.4 s on a busy machine, and the 17th over 15 s: its table
did not fit in memory, and was scanned 600 times for 20 parts. So small results are also kept by their outer values,
and it takes 3.6 to 4.7 s.

**Not solved.** Only a subquery's first scan is batched. `EXISTS` always scans its outer table, even if the inner
one is tiny. `a = b AND b = $1` does not give `a = $1`. Partitioned tables are planned by guesses.

**Later.** Of 37 statements tried on 400,000 rows, one was far worse than it need be: an `EXISTS` that 200 rows met took
35 ms, and the same as `IN` took 1. A query's `EXISTS` may now start from its subquery, and a join's constants reach
both sides (`plan/equalities.rs`). In a statement that locks rows, `EXISTS` still scans its outer table.
