# A planned promotion dropped the commits of a backup that was under way

Area: backups. Kind: loss. Outcome: fixed.

Found by reading `promote`, and by the test of recorded requests (`promote_drops_commits_of_an_unfinished_folder.py`). After a gap, with the clients stopped, `promote --from` succeeded and lacked 1,665 commits.
The standby had logged nothing while it stood still.

**Cause.** Only a complete series, or one that still gained commits, stood in a promotion's way.

**Fix.** It needs `--accept-loss` while an incomplete series grows and no complete one does. It names an incomplete one that has ended, as `restore` does. A standby says every 10 s that it stands still.

**Test.** `gaps::a_promotion_needs_consent_while_an_idle_first_site_is_still_reading_its_rows`.

**Cost.** Such a promotion waits for the reading of all rows.
