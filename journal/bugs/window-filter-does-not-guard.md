# A window's FILTER did not guard its argument

Area: statements. Kind: promise. Outcome: fixed.

Found by the test of clients and pools: `window_filter_does_not_guard_its_argument.py`.
`sum(total / payments) FILTER (WHERE payments > 0) OVER (...)` got 22012. A function in the argument also ran for the rows that were left out.

**Cause.** A window computes all of a row's inputs at once.

**Fix.** The binder puts each computed argument in a CASE on the filter.

**Test.** `scenarios/alone/computed-once.txt`, which PostgreSQL passes too.

**Cost.** A plain filter is computed once more for each such argument.
