# A backup looked healthy after its place had lost files

Area: backups. Kind: loss. Outcome: fixed.

`archive_goes_away_under_the_backup.py` showed it. After its volume was away for 3 s, or its folder deleted, `backup --follow` ran on, and the status said "0.8 s old". No
restore was possible until the next base, a day later. The same went for a single missing or damaged file, in a bucket too, for a hole that came while the backup was
stopped, and for a single backup that lost a file while it ran.

**Cause.** A file counted as kept once it had been written, and nothing looked at it again. Writing to a directory makes missing folders anew.

**Fix.** `audit.rs` reads the manifest after each segment, lists the folders, and slowly reads everything back. A base is listed before it gets its manifest. After a loss the
status is cleared and a new base is taken. That is in the same series, since a new one would also have ended a standby that had lost nothing. A directory that has gone is
waited for 10 s, so that a short absence leaves no hole at all.

Tests: `archive_losses.rs`, with five kinds of loss on a directory and on S3. The cluster pays nothing. The place gets five more reads a second, of at most 256 KiB together,
and a listing that takes a fiftieth of the time.
