# SERIALIZABLE let write skew through a new partition

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/serializable_new_partition.py` and `snapshots/serializable_misses_new_partition.py`. The read set had the partitions
that were there, and not the list of them. A statement now reads its partitioned tables' definitions at its snapshot, and an attachment
changes the parent's, so the commit's check finds it. An ANALYZE or GRANT on the parent fails such a writer too.

Test: `unlike/overtaken-snapshots.txt`.
