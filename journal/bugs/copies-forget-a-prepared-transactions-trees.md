# A promotion freed a prepared transaction's table, and a backup left one out

Area: backups. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`, as `copies/promotion_frees_a_prepared_transactions_table.py` and `copies/backup_of_a_restored_cluster_lacks_a_prepared_load.py`.
In the first, the table's pages were freed a minute after COMMIT PREPARED, with all rows committed since. In the second, a restore had the table with no rows. `check` passed both.

**Cause.** "Which trees are alive?" had three answers. A restore counted the trees of prepared transactions. A standby that loaded its state did not read them, so
its promotion listed them as garbage. The cluster's inventory found them only in the list of unpublished trees, which a restore does not copy.

**Fix.** `LiveTrees` in the catalog is the one answer, and names the trees that it must be fed. Four checks stand behind it:

- The garbage collector frees no tree that is named, and takes it off the list. That also saves a cluster which the last release promoted just before its upgrade.
- A backup that finds a tree freed asks whether it is still named, and then completes no base. With `--follow` it archives on, and waits for the table to be dropped.
- A restore refuses a base that lacks any part of a tree which is older than its log. That needs nothing new in the files, so it finds the last release's incomplete backups.
  It would miss one whose COMMIT PREPARED fell in the moment between the inventory and the reading of the prepared transactions.
- `check` reports a named tree that the stores have freed, cached or not.

Tests: cluster `live_trees`, which takes five kinds of prepared work through the four chains of two copies; `a_tables_tree_is_not_freed_though_it_is_listed` in the catalog;
and `a_base_that_lacks_any_part_of_a_named_tree_is_refused`.

**Cost.** A collection that has something to free reads the catalog once.
