# A clone could hide the last segment of a backup that was killed

Area: backups. Kind: loss. Outcome: fixed.

What remained of [a clone that shares an archive](clone-shares-an-archive.md), shown by `backups/clone_hides_the_last_segment.py`.

**Cause.** A fork shows by a note that the original committed after its disks were copied, and a note reached the archive one segment after the commits that prompted it.
If the backup died in between, the clone was let in, and a restore lacked those last two seconds.

**Fix.** The note is committed before the segment is stored, and the segment names it, in format 6 of the archive. We had feared a deadlock with commits that wait for that segment
to make room in a log. But only bulk records wait so, and a note gives up after 3 s. Idle clusters need no notes any more.

The hard part was not to accuse the original. Full disks refuse commits just after the last ones were made, so they now take notes. A cluster that
dies between the reading and the note has its segment dropped. Only one that answers but takes no note for 3 s, and whose backup then dies, is refused its own place.

**What no fix can reach.** A series that an earlier release left has only the old notes. Refusing those would refuse every upgraded cluster its place, so the
changelog says to back up at once.

Tests: `archives::a_clone_does_not_hide_the_last_segment_of_a_backup_that_was_killed`, and `full_disks::a_cluster_is_not_taken_for_a_clone_because_its_disks_were_full`.
A segment is stored one commit and two snapshots later. Clients' commits pay nothing.
