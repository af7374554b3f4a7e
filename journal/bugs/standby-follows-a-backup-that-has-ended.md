# A standby took a one-off backup, and never followed

Area: backups. Kind: loss. Outcome: fixed.

`backups/standby_follows_a_backup_that_has_ended.py`. It chose the latest series, whether or not anyone was writing to it.

It now chooses among those that are followed, and refuses a place that has none. A followed series may have ended too. So `promote --from` refuses if the place has a complete
backup that goes further than the standby can; the operator then restores that, or promotes without `--from`.

Test: `takeovers::a_standby_takes_the_series_that_is_followed_and_tells_of_a_later_one`, seen to fail.
