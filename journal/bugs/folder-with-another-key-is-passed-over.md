# A folder with another key was taken for an older one

Area: backups. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`, as `copies/backup_under_another_key_is_passed_over.py`. After a change of key, `promote --from` succeeded with none of 50 archived payments, and a restore without the key gave a stale backup.

**Cause.** A series whose segments could not be opened was taken to end where it starts. So was one that was refused or damaged, as far as it could be read.

**Fix.** A segment's end is readable without the key, and a series whose end is unknown is passed over only with proof that it had ended ([the design](../unreadable-series.md)).

**Siblings.** A standby now notices a new folder with another key (`copies/standby_misses_a_folder_with_a_new_key.py`). A diverged clone with another key, or none, is refused the place.

Tests: cluster `archive_keys`, and `a_series_whose_end_cannot_be_read_is_not_taken_for_older`.

**Cost.** Format 7 of the archive. One question to each shard every five seconds. In a place that only earlier releases have written, a folder that can't be read had to be moved away before the latest was restored, until [a later fix](old-folder-stops-a-takeover.md).
