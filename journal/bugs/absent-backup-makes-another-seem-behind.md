# While one backup was away, another's archive needed `--accept-loss`

Area: backups. Kind: promise. Outcome: fixed.

Found by two existing tests, as the spool was turned on. With two places, or just after a new series had replaced an old one, `restore` and `promote` said that the backup had not caught up.

**Cause.** Batches for the absent backup passed the cursor of the one that kept up. That then read the spool, and every such segment counts as behind.

**Fix.** A batch ends at the first cursor that is ahead of it.

Test: cluster `spool::a_backup_that_is_away_does_not_make_another_seem_behind`. Cost: none.
