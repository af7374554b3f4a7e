# EXPLAIN's estimates gave away the values of hidden rows

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/explain_reveals_hidden_rows.py`. Twenty questions gave an exact balance.

**Cause.** The planner tried the statement's conditions on a sample of all the table's rows.

**Fix.** No condition is tried on the sample of a scan that policies guard. The number of rows and of distinct values is
still used, as in PostgreSQL.

**Test.** `cluster/privileges.rs::neither_estimates_nor_the_clusters_views_tell_of_hidden_rows`.

Ranges and LIKE on such a table are estimated by guesses, which may give a worse plan.
