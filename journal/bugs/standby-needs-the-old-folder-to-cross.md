# A standby needed its old folder to cross to a new one

Area: backups. Kind: stop. Outcome: fixed.

A test of the fixes to the standby found it, with `copies/standby_needs_the_old_folder_to_cross.py`. It stood still, and `promote --from` called the place wrong.

**Cause.** It looked for its last segment before it looked for a later base.

**Fix.** It crosses if the base [has all its commits](../crossing-gaps.md#without-the-old-folder). A promotion now also watches the new folder for a first site that is in use.

**Test.** `gaps::without_its_old_series_a_standby_crosses_only_to_one_with_all_its_commits`, `gaps::a_promotion_needs_consent_while_commits_reach_a_new_series`.

**Cost.** One more small row in each turn.
