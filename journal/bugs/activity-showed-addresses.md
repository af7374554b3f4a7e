# `pg_stat_activity` showed everyone where other sessions came from

Area: privileges. Kind: security. Outcome: fixed.

Listed without a script. So did `tidepool_activity`.

**Cause.** Only the query's text was kept from other roles.

**Fix.** The address is shown to the same roles as the query.

**Test.** `cluster/privileges.rs::neither_estimates_nor_the_clusters_views_tell_of_hidden_rows`.
