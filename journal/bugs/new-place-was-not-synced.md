# A backup did not sync the entry of the directory that it made

Area: backups. Kind: loss. Outcome: fixed.

A lead of the review of `69d893fa`. `strace` showed the missing syncs; no loss was shown.

**Cause.** Only what lies within the place was synced. After a power cut, a file system may lack the place itself.

**Fix.** Each directory that gains an entry is synced.

**Cost.** A sync or two at a place's first backup.

**Test.** `new_directory::tests::each_directory_that_gains_an_entry_is_synced`.
