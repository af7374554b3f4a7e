# `restore --at` missed that the clock had shown a time before

Area: backups. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `copies/restore_at_picks_the_later_of_two_times.py`. It restored the DELETE that it was to undo.

**Cause.** Which bases' segments to look through was decided by times that were taken to rise.

**Fix.** Each segment says over which times the clock has been set back so far. For those, and in a series of an earlier release, all segments are looked through.

**Test.** `a_new_base_does_not_hide_that_the_clock_showed_a_time_twice`, in the backup's crate.

**Cost.** `--at` reads the whole log of each folder that an earlier release wrote.
