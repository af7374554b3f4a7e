# `promote` watched an abandoned folder, and asked for no consent

Area: backups. Kind: loss. Outcome: fixed.

Suspected by a reading of the fixes, and then shown. Beside a folder that had ended, `promote --from` succeeded without `--accept-loss` while commits kept reaching the standby's own.

**Cause.** It watched only the furthest of the other series, if any went beyond the standby.

**Fix.** It watches all of the cluster's series at once (`backup/src/first_site.rs`). A failure of the whole place no longer counts as silence, and a PREPARE counts as a commit.

**Test.** `gaps::a_promotion_needs_consent_while_commits_reach_its_own_series_beside_an_abandoned_one`.

**Cost.** Twenty requests for each old folder, at a promotion.
