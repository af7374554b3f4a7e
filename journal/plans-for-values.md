# A statement keeps a plan for each set of answers about its values

## The problem

A statement had one plan for all values of its parameters, and literals become parameters too. So `$1 IS NULL OR account = $1` always scanned,
no parameter chose a partial index, and the busy account and a quiet one shared a plan that was ruinous for one of them.
The estimates were also wrong in three ways. A value that the sample lacked had 0.5% of the table. Values were weighed by their frequency, so one account
with a quarter of the rows gave every account 6%. And each partition counted as a million rows.

## Options

Only the third was built, so the first two have no figures.

- **Plan each run, or as PostgreSQL does, the first five and then compare costs.** The comparison trusts the generic plan's estimate, and that is
  what is wrong under skew: `status = $1 ORDER BY id LIMIT 20` looks like 20 rows and reads a million. A poller would also pay for planning at each turn.
- **Keep a plan for each value.** There are as many as accounts.
- **Let the planner ask, and keep its questions with the plan** (`plan/assumptions.rs`). Is this condition true? Do these imply that index's? About how
  many rows have this value? A run takes the first plan whose questions get the same answers. Sizes agree within a factor of 4, or if both are under 32.
  Those two numbers, and the 16 plans that a statement keeps, are guesses.

A statement that only looks up keys asks nothing and samples nothing, as before. The check costs too little to see on a short range query with three
literals: 77 µs a query from one Python client before, and 72 to 97 µs after, on a busy machine, a release build against a debug build with optimisation.

Each column of a sample now yields common values, a histogram and a count of the rest (`catalog/src/distribution.rs`), when it is first asked for.
Each partition is sampled by itself, up to 32 of a table, and the others are taken to be like those.

## What it gained

The reproductions, at a million rows. "Before" is from the reviewers' notes on `0f2cabe1`, and "after" is the best of eight runs of a debug build with optimisation.
They were run with all changes in. Each script needs mostly one, but no change was measured alone.

| Script | Before | After | Its twins |
|---|---|---|---|
| `reconciliation_probes_every_partition` (60,000 rows) | 4 s | 71 ms | 62 ms |
| `rare_value_with_limit_walks_the_table` | 1.7 s | up to 0.5 ms | up to 0.4 ms |
| `parameters_do_not_shape_the_plan` | 0.1 to 0.7 s | up to 0.3 ms | up to 0.5 ms |
| `busy_account_spoils_joins_for_all` | 0.5 s | up to 0.5 ms | up to 3.5 ms |
| `join_with_unnest_scans_the_table` | 0.4 s | 0.1 ms | up to 0.6 ms |

## What went wrong, and what is left

- A test of `pg_stats` found 56% NULLs in a column with none. [Samples had always read intents as rows](bugs/samples-read-intents-as-rows.md).
- A bound on a partition's key is not asked about. It falls differently in each partition, and would make more plans than are kept.
- A sample has 32 leaves, so it can miss 3% of a table that is stored together. Such a value counts as rare, which costs a read by key of too many rows, and not a scan.
- The rows that a filter passes are still taken to be spread evenly along an order. If they are common, and all lie at the far end, a LIMIT walks there.
- A plain table that is empty still counts as large, since it is the likeliest to be filled.
