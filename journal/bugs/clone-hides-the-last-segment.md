# A clone can hide the last segment of a backup that was killed

Area: backups. Kind: loss. Outcome: left.

What remains of [a clone that shares an archive](clone-shares-an-archive.md). `tests/known-issues/backups/clone_hides_the_last_segment.py` shows it.

**Cause.** A fork shows by a note that the original committed after its disks were copied, and a note reaches the archive one segment after the commits that prompt it.
If the backup dies in between, the clone is let in, and a restore lacks those last two seconds. A series of an earlier release has no notes at all.

**Why it is left.** Each segment would have to wait for a commit, and a commit may be waiting for that segment to make room in a log.
