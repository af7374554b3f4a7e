# A backup took a bare mount point for its repository

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. A backup that started before its volume was mounted began a series beneath the mount point, and its cursor replaced the real one. The mount hid that series, and the moments of the
outage were lost. A running backup did the same after 10 s, if the repository was bound from the mount point's own file system.

**Cause.** A cursor with the same path and no files there was taken for one whose repository had lost them. A running backup told the two apart by the device's number.

**Fix.** A directory is a cursor's place only if it has the series whose name bears that cursor's random tag: its first segment, its manifests, or a label with that name. Otherwise the backup waits, and the spool keeps the commits.
The device's number and the 10 s are gone.

**Why the label is an extended attribute.** It is needed only to tell an emptied repository from a mount point. A file would go with `rm -r DIRECTORY/*`, or if hidden, would still be counted by scripts that list the series.
The cluster stores nothing new, so every repository of 0.6 is recognised.

**Cost.** A repository whose directory is gone needs `--retire` before the backup begins anew. So does a deleted series on a file system without extended attributes.
A spare that starts on a bare mount point, while the first backup runs, looks like another machine's directory. It writes beneath the mount point until the volume comes, and the real series loses nothing.

Tests: `archive_losses::a_bare_mount_point_is_not_taken_for_the_repository`, `a_repository_that_is_gone_is_begun_anew_once_it_has_been_retired`.
