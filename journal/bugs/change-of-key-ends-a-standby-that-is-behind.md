# A change of key ended a standby that was behind

Area: backups. Kind: stop. Outcome: fixed.

A test of the fixes to the standby found it, with `copies/change_of_key_ends_a_standby_that_is_behind.py`. With the new key it exited: "has another key".

**Cause.** That error ended the command before it looked for a later base.

**Fix.** It is a gap if the key opens a later series of the same cluster. Any other key still ends the command.

**Test.** `archive_keys::a_standby_that_lacks_segments_of_the_old_key_goes_on_with_the_new_one`.

**Cost.** None.
