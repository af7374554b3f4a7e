# ANALYZE of several tables deadlocked with migrations, and ignored SKIP_LOCKED

Area: statements. Kind: promise. Outcome: fixed.

Shown by `analyze_still_deadlocks_and_waits.py`. It kept each table's lock until the last was done. It also stored the definition anew, which a
SERIALIZABLE reader of a partitioned table had read, and counted a partitioned table's own empty tree.

Outside a block each table now has a transaction of its own. What it finds is a row beside the definition, and so is the count of attachments that such a reader
relies on. A parent has the sum of its partitions.

Test: `together/lock-levels.txt`, against PostgreSQL.
