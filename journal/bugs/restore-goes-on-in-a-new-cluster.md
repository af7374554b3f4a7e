# A restore went on in a cluster that was made anew

Area: backups. Kind: loss. Outcome: fixed.

Found by the test of the operator's tools, as `restore_goes_on_in_a_new_cluster.py`. It said "Restored", and the tables had only the rows of the log.

**Cause.** [As for a standby](standby-goes-on-in-a-new-cluster.md).

**Fix.** The same. It covers the lanes of pages too, and what a run has passed over as done.

Test: `other_clusters::a_restore_does_not_go_on_in_a_cluster_that_was_put_back`.

**Cost.** A turn reads about one row for each job that runs beside it.
