# A standby kept what was made while its backup was checked

Area: backups. Kind: wrong. Outcome: fixed.

Found by the test of the operator's tools, as `standby_mixes_in_what_was_made_meanwhile.py`. It had superusers that the first site never had.

**Cause.** The cluster was found unused only before the backup was read, and a standby skipped the last look that a restore takes.

**Fix.** Both look again just before they begin, which leaves a refused cluster as it was, and again before they write the catalog.

Test: `standby_sessions::a_cluster_that_is_used_while_the_backup_is_checked_becomes_no_standby`.

**Cost.** A few reads.
