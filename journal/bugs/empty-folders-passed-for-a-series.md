# Empty folders beneath a mount point passed for a series

Area: backups. Kind: loss. Outcome: fixed.

A tester found this hole in [an earlier fix](former-repository-beneath-a-mount-point.md). After a move that leaves the folders, as `rsync --remove-source-files` does, a backup that started before the mount gave up the real repository's commits.

**Cause.** The folder `manifests` counted as a part of the series, so the series seemed to have lost only its end.

**Fix.** It counts only if it has something in it. That costs one short listing.

**Test.** `archive_losses::a_mount_point_that_once_was_the_repository_is_not_taken_for_it`.
