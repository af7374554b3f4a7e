# A backup that was away for seconds under load started a new folder

Area: backups. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`copies/short_restart_under_load_breaks_the_archive.py`). The manual allowed 30 s, and 100 MB of commits in 3.5 s were too much.

**Cause.** Held entries stayed in the nodes' memory, so a hold was dropped as soon as any log was full.

**Fix.** They are [shelved](../shelved-logs.md): only the stores keep them, and the backup reads them from there, in segments of bounded size.

**Test.** `gaps::neither_commits_nor_the_archive_give_way_when_the_logs_fill_while_the_backup_is_away`.

**Cost.** While a backup is behind, the stores keep up to 1 GiB more for each thread, and the recovery from a node's death reads its share. Rounds carry two more timestamps.
