# Any cluster could take over a place with an archive of `01ec486`

Area: backups. Kind: loss. Outcome: fixed.

Found by the test of the operator's tools, as `any_cluster_takes_over_an_old_place.py`. An empty cluster was let in, and a restore then gave no tables. [Fingerprints](clone-takes-over-the-place.md) do not help, since such a series has none.

**Cause.** Such a series has no cluster's id and no notes, so only timestamps were compared.

**Fix.** Until a place has a series that names its cluster, the cluster must show one of up to 512 rows, sampled from the furthest series' base and the end of its log. That is evidence and not proof: a cluster with the same row under the same tree id passes.

Test: `last_release::its_archive_is_not_hidden_by_the_backup_of_an_older_cluster`.

**Cost.** An owner that has since changed every sampled row needs a new place.
