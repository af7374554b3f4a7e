# At a standby, DDL on a partition changed a snapshot under its reader

Area: backups. Kind: wrong. Outcome: fixed.

`backups/standby_ddl_on_a_partition_passes_readers.py`. A turn closed only the table locks of the definitions that it changed, and a partition's readers enter only an ancestor's.

It now closes those of all ancestors too, by the old definition and by the new (`table_locks_of_changes`).

Test: `takeovers::ddl_on_a_partition_waits_for_those_who_read_it_through_an_ancestor`, seen to fail at ATTACH. It has two levels, and also creates, truncates, detaches and drops.
