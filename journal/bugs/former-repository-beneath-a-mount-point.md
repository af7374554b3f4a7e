# A mount point that once was the repository was filled anew

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. A repository was moved onto a volume that was mounted at its old path. A backup that started without the volume began a series beneath the mount point, and the moments of the outage were lost.
A review found the same where the files had been copied and not moved, also for a backup that was running.

**Cause.** The emptied directory kept its label, which named the live series. And a series that ended too soon was always taken for one that had lost files. Both say only that the directory was the place *once*.

**Fix.** The proof must be of the cursor's last segment. The label now names that segment, and is written after each. A move of all files leaves a label that is up to date, just as their deletion does. So there a new series begins, but the old cursor is kept.
A running backup knows the directory in which it has stored, by device, inode and birth. In any other it waits until it finds its last segment.

**Wrong guess.** The first version waited at every empty directory. Two tests of standbys showed that a backup must go on after its series was deleted.

**Cost.** One attribute is set for each segment. A repository that is put back from an older copy needs `--retire`. After a series was deleted while the backup was stopped, its cursor uses its budget until it is retired.

**Test.** `archive_losses::a_mount_point_that_once_was_the_repository_is_not_taken_for_it`.
