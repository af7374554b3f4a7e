# A bad sector in the archive passed for cold storage

Area: backups. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `copies/bad_sector_in_the_archive_is_never_mended.py`. The status said "restorable", and every restore failed.

**Cause.** EIO counted as a refusal, which may pass.

**Fix.** If it comes twice it is a loss, and all rows are read again.

**Test.** `archive_losses::a_bad_sector_is_answered_with_new_rows`.

**Cost.** None.
