# A reader at a standby misses the rows of a partition that has just been added

Area: backups. Kind: wrong. Outcome: fixed.

Newly found, by `scripts/audit-bank`: readers at the standby counted between 28 and 63 of 40 coins that move between partitions.
That happened dozens of times in a run, and at the first site once in all runs (`snapshots/new_partition_is_missed.py`). `backups/standby_reader_misses_a_new_partition.py` showed it with no fault.

The likely cause, which was read and not proved: a standby applies many commits as one turn. So adding a partition and moving rows into it,
which were two commits, become one, and the turn does not close the parent's lock. A statement that lists the partitions before the turn and
takes its snapshot after it misses the new one.

It was first taken for `backups/standby_ddl_on_a_partition_passes_readers.py`, which explains the counts above 40. But it also shows when
partitions are only added, and for that the first site closes no lock that the standby could copy. It did not show on a standby of one node with one reader.

A turn now closes the table locks of a new partition's ancestors, whatever the first site did. `takeovers::ddl_on_a_partition_waits_for_those_who_read_it_through_an_ancestor`
has that case.
