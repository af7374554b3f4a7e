# A restore gave a drill's data for production's

Area: backups. Kind: loss. Outcome: fixed.

`backups/two_clusters_in_one_archive.py`. A series did not say which cluster it was of.

Its name now has the cluster's id, which needs no key to be read, and is covered by every file's checksum. A backup refuses a place that has another cluster's
series, and a restore refuses one that has two clusters'. Older series name no cluster. A cluster refuses the place if it was restored from one of them, and a restore refuses if
their timestamps and their times of day disagree about which is the latest.

So a cluster that takes over needs a new place for its backups. Clusters made from copies of the stores' disks share an id, and are not told apart.

Tests: `archives::a_place_takes_backups_of_one_cluster_only`, seen to fail, and `tests.rs` of the backup crate.
