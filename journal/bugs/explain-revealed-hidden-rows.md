# EXPLAIN gave away the values of hidden rows

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: `access/explain_reveals_rows_behind_a_barrier.py` and `access/explain_analyze_counts_hidden_rows.py`. Thirty questions gave a hidden balance to the cent.

**Cause.** A barrier marked only the scans in its own tree, so those of a WITH were estimated from their samples. And EXPLAIN ANALYZE counted the work done
for hidden rows: in its summary, also when a function did the reading, and in the row counts of the steps below a join.

**Fix.** Every scan that is bound inside a barrier view is marked as it is made. A plan knows whether it hides rows, and EXPLAIN ANALYZE then shows only the top step's
counts and the time. It leaves the summary's counters out if any such plan ran within it. PostgreSQL instead keeps `numeric` comparisons above the barrier,
which loses the index and leaves the same channel open for integers.

**Cost.** To see where such a query's time goes, explain it as a role from which nothing is hidden. The time itself still depends on hidden rows, as in PostgreSQL.

**Test.** `explain_shows_the_same_whether_or_not_hidden_rows_meet_a_condition` in `cluster/hidden_values.rs`.
