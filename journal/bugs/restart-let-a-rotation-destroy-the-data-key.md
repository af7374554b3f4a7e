# A store that restarted during a rotation let its data key be overwritten

Area: access. Kind: loss. Outcome: fixed.

A tester's stores had the secret's file as their `--key-file`. They refused `secret.new` at a reload, but took it at a start. So all steps of the rotation succeeded, the last destroyed the key, and the disks were unreadable after the next stop.

**Cause.** Only a reload compared the two files.

**Fix.** A start compares them too, in whichever order they are opened, and by device and inode. The store serves with the old secret alone, so the check of step 2 fails.

Test: `rotation::a_secret_that_encrypts_data_is_not_rotated_away`.
