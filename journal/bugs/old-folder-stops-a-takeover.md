# An old folder with a retired key stopped a takeover

Area: backups. Kind: stop. Outcome: fixed.

Found by a test of [the fix](folder-with-another-key-is-passed-over.md), as `copies/old_folder_with_a_retired_key_stops_a_takeover.py`. In a place of `69d893fa`, `restore` and `promote --from` refused because of a folder that had long ended.

**Cause.** Only a census counted as proof of that, and earlier releases took none.

**Fix.** Their series is passed over if the place had its last segment before the latest series' last one was read, and before that was stored ([the design](../unreadable-series.md)).

Test: `an_unreadable_series_of_the_last_release_is_passed_over_if_it_was_stored_earlier`.

**Cost.** One more request for each old series, and for a standby's look at other series. An old place that was copied without its times of modification is still refused.
