# A backup that was running while its cluster was restored had the tables, and none of their rows

Area: backups. Kind: loss. Outcome: fixed.

Newly found, as a sibling of the backup of a standby. A new cluster's `backup --follow` may well be started by its supervisor before the restore. The restore writes pages
past the logs, so the archive got only the definitions. The series went on if no node had to join again.

A series now ends before a segment that has a restore's turn. The next one starts only when the restore is done.

Test: `archives::a_backup_that_runs_beside_a_restore_does_not_pass_for_one_of_its_rows`, seen to fail.
