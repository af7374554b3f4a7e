# A backup that ran through `add-stores` exited when a node next died

Area: backups. Kind: stop. Outcome: fixed.

Listed without a script. A dead node's log is sealed before it is read, which takes every group of stores, and the backup had only its old list.

It now gets the missing addresses from a node.

Test: `archives::a_backup_that_lists_only_the_first_stores_reads_the_log_of_a_dead_node`, seen to fail.
