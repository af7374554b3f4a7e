# The views of hot pages and queued rows showed keys that a policy hides

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/cluster_views_show_hidden_keys.py`.

**Cause.** They asked only for SELECT.

**Fix.** They and errors' details share one rule, `Catalog::may_read_every_row`.

**Test.** `cluster/privileges.rs::neither_estimates_nor_the_clusters_views_tell_of_hidden_rows`.
