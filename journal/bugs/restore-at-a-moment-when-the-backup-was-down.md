# A restore to a moment ended seconds early, without a word

Area: backups. Kind: promise. Outcome: fixed.

`backups/restore_at_a_moment_when_the_backup_was_down.py`. Only a running backup notes moments, and the restore fell back to the last one, however old.

Commits carry no time of day, so nothing can place that time among them. If the last moment is over half a second old, the restore now refuses, and names the nearest time on either side.

Test: `archives::a_time_at_which_the_backup_was_down_is_refused_with_the_nearest_ones`, seen to fail.
