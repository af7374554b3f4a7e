# A promotion and a restore only warned of commits that they did without

Area: backups. Kind: loss. Outcome: fixed.

After a gap the backup began a new series, and the site was lost before its rows were read. `promote --from` and `restore` went back to the gap, logged a warning, and ended with 0.

**Cause.** Consent was asked only while the new series was still growing.

**Fix.** Any later series that is not complete needs `--accept-loss`. For a restore that holds only if it was followed, since a single backup that was given up promises nothing, and only without `--at`.

**Test.** `takeovers.rs`.
