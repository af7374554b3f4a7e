# A backup to another machine's directory of the same name waited as a spare

Area: backups. Kind: promise. Outcome: fixed.

Found by reading the spool, before it was on. Two machines that each backed up to their own `/mnt/backups` seemed to share a place. The second stored nothing, and `--retire` on either ended both cursors.

**Cause.** A place was known by a hash of its name.

**Fix.** A cursor that has stored a segment belongs to the place that has its folder. The name counts only for a place that has no folder with a cursor.

Test: cluster `spool::directories_of_one_name_on_two_machines_are_two_places`. Cost: none.
