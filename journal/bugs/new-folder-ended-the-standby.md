# A new folder ended the standby for good

Area: backups. Kind: stop. Outcome: fixed.

The review of `69d893fa` found it, with `copies/new_folder_ends_the_standby.py`. After a full stop of the first site, the standby had to be built anew.

**Cause.** It could only apply a log that had no gap.

**Fix.** It [crosses the gap](../crossing-gaps.md), as does `promote --from`. The same goes for a segment that was lost or pruned.

**Test.** `gaps::a_standby_goes_on_in_a_new_series_and_shows_nothing_in_between`, and the two after it.

**Cost.** It reads the new base twice, and all its own rows once, and falls behind meanwhile.
