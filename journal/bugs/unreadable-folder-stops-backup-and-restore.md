# One unreadable folder stopped backups, and restores of the others

Area: backups. Kind: stop. Outcome: fixed.

`unreadable_folder_stops_backup_and_restore.py` showed it, with an old series in cold storage and with a volume's `lost+found`.

**Cause.** `survey::all` passed on any error of the storage, from any folder.

**Fix.** A refusal of one file or folder (403, a permission, EIO) now counts as damage does: it stops only what needs that file, and the newest series is never passed over.
A timeout or a server's error still fails the command, since passing over a series then could restore an older one. For the same reason such an error no longer lets
a backup skip the check for a clone.

Test: `archive_losses::what_cannot_be_read_stops_only_what_needs_it`.
