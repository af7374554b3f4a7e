# A restore gave a clone's data for the original's

Area: backups. Kind: loss. Outcome: fixed.

Found beside [two clusters in one archive](two-clusters-in-one-archive.md).

**Cause.** A cluster's id is on its stores' disks, so a cluster that is started on copies has it too. Both could write to one place, and the series with
the later timestamps passed for the latest.

**Fix.** A backup commits notes to the cluster, which reach the archive through the log (`backup/src/history.rs`). A cluster that lacks the last note of a
series may not start another there. If a clone was let in because the original had done nothing yet, the restore finds that its goal lacks a later note of the original's.
A note is a turn with no changes, so no message or stored form has changed. It costs one small commit a second while the cluster is busy, and one in 32 s otherwise.

**What it can't tell.** A copy that lacks nothing which the place has is a cluster that was moved, and is let in. It is then the original that is refused. A series of an earlier release has no notes, and
counts only if it ends in the cluster's future (`last_release::its_archive_is_not_hidden_by_the_backup_of_a_younger_cluster`). Nor does it go by what was archived after the last note: up to two seconds if the backup was killed, or as long as the disks were full.

**Wrong guesses.** That it needed a number for each epoch in the control plane. And a note for each series is not enough, since disks can be copied while a series goes on.

Tests: `archives::a_clone_is_refused_a_place_that_has_commits_which_it_lacks` and
`archives::a_restore_is_refused_if_the_original_went_on_after_a_clone_wrote_to_its_place`, both seen to fail.
