# A restore timed out on a narrow link

Area: backups. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `copies/restore_fails_on_a_narrow_link.py`. It failed after three minutes, each time.

**Cause.** The bucket's client had a limit for a whole download.

**Fix.** The limit is on silence.

**Test.** `archive_losses::a_file_may_take_as_long_to_read_as_its_bytes_keep_coming`.

**Cost.** None.
