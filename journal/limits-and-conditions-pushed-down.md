# Conditions and limits go down to the scans, with almost no new operator

## The problem

A first page read the whole table unless one scan gave the whole order. Conditions stopped at windows, set operations, full joins and SQL functions.
A partial index needed its own words, and a `date` lost its index against `now()`.

## Choices

None of the rejected ways was built, since the executor is to be replaced.

- **A limit is repeated lower down** (`plan/first_rows.rs`). PostgreSQL streams through an incremental sort, a merge of arms, a sorted aggregate and a window.
  Here a tie-breaker is a sort over `LIMIT n WITH TIES` on the indexed keys, a window that looks only back sits over the same, and each arm of a UNION ALL gets
  its own limit. Only GROUP BY needed an operator, which counts groups. The price: it needs a LIMIT with no filter between. HAVING, `lead` and a cursor still read everything.
- **A wider comparison gets bounds in the column's type** (`plan/widening.rs`). Casting the value would be wrong, since local time repeats and skips. A day of slack
  would be right, and reads a day of postings. So the bounds use the least and greatest offset within two days, and the comparison is still applied.
- **A function's body is first bound by itself** (`bind/inline.rs`). If that fails the call stays, so errors and rights are as before. Scalar functions are inlined only
  in conditions, and never if an index or a partition key calls them, so that no stored expression changes.
- **Only conditions that can't fail pass INTERSECT and EXCEPT.** `2 / n` must not meet the zero that EXCEPT removes.
- **Partitions are started together,** as many as should give twice the limit, then twice as many. If the order is the partition key's, later ones are not read until they are needed.
- **An increment through a parent is the partition's own increment,** chosen by its key. If the catalog has changed by the time that the partition is entered, it is an ordinary update.

## What it gained

Measured as for [plans for values](plans-for-values.md).

| Script | Before | After | Its twins |
|---|---|---|---|
| `date_column_against_a_timestamp_scans` | 0.2 to 0.6 s | up to 2.1 ms | up to 0.8 ms |
| `filter_stops_at_a_window` | 5 s | up to 0.3 ms | up to 1.3 ms |
| `first_page_reads_every_row` | 1 s | up to 0.6 ms | up to 1.3 ms |
| `partial_index_needs_the_same_words` | 0.1 s | up to 0.4 ms | up to 0.6 ms |
| `sql_function_is_not_inlined` | 1 to 2.5 s | up to 0.7 ms | up to 2.1 ms |

An account's last 20 postings, from 13 partitions on three nodes, by EXPLAIN ANALYZE for five accounts:

| Order | Round trips before | After | Remote operations before | After |
|---|---|---|---|---|
| By id | 22 to 27 | 4 | 50 to 60 | 50 to 59 |
| By the partition key | 23 to 27 | 4 | 53 to 60 | 34 to 37 |

Two of the four are the entries and the rows. By the code, the others are the snapshot and the check that no partition was added.
A partitioned table on the inner side of a join is still probed for one outer row at a time.
