# Joins through an index that is not unique

**Problem.** Lookups by primary key went 256 to a request, but "each account's entries" made one
request for each account, and waited for it before it made the next.

**Options.** A hash join needs no round trips, but reads the whole inner table, and with no statistics
we can't tell when that is less. A new request for many ranges would have changed the engine's
protocol. Instead the scanner starts the ranges of many outer rows at once, as ordinary scans at the
statement's snapshot. `IN` lists use the same means.

**Results.** Two nodes, a development build, an overloaded machine, one run each. There were a million
entries and 100,000 accounts.

| | Before | After |
|---|---|---|
| 20,000 accounts, left joined to their entries | 11.27 s | 2.34 s |
| NOT EXISTS, for 100,000 accounts | 38.49 s | 7.25 s |
| `= ANY` of 5,000 values | 1.46 s | 0.55 s |
| One customer's newest ten entries | 2.68 s | under 0.1 s |
| `id = 5 OR account = 77` | 0.38 s | under 0.1 s |

The last two were bad plans, not round trips. Under a LIMIT the planner began with the table whose
index gave the order, however few rows another's conditions left. And an OR over two indexes was a
scan of the table.

**Not solved.** A correlated subquery, a LATERAL item or a join to a grouped subquery is still run for
one outer row at a time: 35.8 s for 100,000.

This operator has since become [a general one](sampled-statistics.md) that batches those too.
