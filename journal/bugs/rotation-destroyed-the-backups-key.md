# A rotation destroyed the key of the backups

Area: access. Kind: loss. Outcome: fixed.

A tester gave a backup the secret's file as its `--key-file`. Every step of a rotation passed, and then no backup could be restored.

**Cause.** Such a process refuses the new secret, but the check of step 2 asks only nodes and stores. A nightly backup is not even running.

**Fix.** `backup` refuses to start with that file, by whatever path. Commands that only read a repository still take it.

**Cost.** Whoever has this setup must copy the file at the upgrade, or gets an error in place of backups. To refuse only new repositories would have left just those exposed who have something to lose. A copy made by the backup itself would need a directory that it may write to.

Test: `rotation::no_backup_is_made_with_a_key_that_a_rotation_would_overwrite`.
