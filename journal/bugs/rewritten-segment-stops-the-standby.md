# A segment that was written anew stopped the standby

Area: backups. Kind: stop. Outcome: fixed.

A test of the fixes to the standby found it, with `copies/rewritten_segment_stops_the_standby.py`. It said for ever that the next "does not follow the one before".

**Cause.** The standby took a segment's number for proof that it had all of it. But a backup writes a lost one anew, with a later end.

**Fix.** It goes back to the segment that spans its timestamp, and applies the rest. A segment that still does not follow counts as a gap.

**Test.** `gaps::a_standby_takes_the_rest_of_a_segment_that_was_written_anew`.

**Cost.** One more segment is read in a promotion, and after each 10 s of silence.
