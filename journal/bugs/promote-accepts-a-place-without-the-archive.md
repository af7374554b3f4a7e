# A standby was promoted from a place that lacked its archive

Area: backups. Kind: loss. Outcome: fixed.

`backups/promote_accepts_a_place_without_the_archive.py`. "No segments" was taken for "nothing new".

The place must now have the standby's series at least as far as the standby has come. `tidepool standby` demands the same when it starts, and warns if that stops being so.

Test: `takeovers::a_standby_is_not_backed_up_and_not_promoted_from_a_place_that_lacks_its_series`. On the old build it fails at its first step, so only the script was seen to show this one.
