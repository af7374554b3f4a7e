# A new foreign key to a partitioned table could be left with orphans

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/foreign_key_to_partitioned_table.py`. Closing a table's lock closed its ancestors' but not its partitions', and a
statement that names a partition enters only that. `CatalogSession::close` now closes the whole lineage, and looks again after it has
waited.

Test: `together/whole-families.txt`. Cost: DDL on a partitioned table closes one lock for each partition, and waits for their users.
