# A backup read all rows again into a bare mount point

Area: backups. Kind: promise. Outcome: fixed.

If the volume of an unpaired backup's directory was unmounted for over 10 s, the backup took its files for lost. It wrote the next segments and a new base beneath the mount point,
where the remount hid them. The moments in between could then not be restored.

**Cause.** A missing file was all that it looked at.

**Fix.** It notes the device on which it last found a stored file. While the path leads to another, it waits as for any outage, and the commits stay in the spool. It looks again after each write, in case the volume went meanwhile.
A backup that is started on a bare mount point still can't tell that from a new place, and nor can one whose directory is bound from the same file system.

Test: `archive_losses::a_volume_that_is_unmounted_for_long_leaves_no_gap`.
