# A standby that had applied no segment refused its own place

Area: backups. Kind: stop. Outcome: fixed.

Suspected by a reading of the fixes, and then shown. With its old folder gone, a standby would not cross to the new one, and `promote --from` said that the place was wrong.

**Cause.** Only the turns of segments kept the note by which it tells its first site from a clone.

**Fix.** The last turn of a first copy, and of a crossing, keeps one too. A standby of an earlier release has none, and still needs its old folder for its first crossing.

**Test.** `gaps::a_standby_that_has_applied_no_segment_goes_on_without_its_old_series`.

**Cost.** None.
