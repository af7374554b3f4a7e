# A role could exempt itself from the audit trail before an upgrade

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: `access/role_exempts_itself_before_an_upgrade.py`. Under `0f2cabe1` any role could store `pgaudit.role = ''` for itself, which later outranked the administrator's setting.

**Cause.** Nothing says who stored a setting.

**Fix.** A role now lists those of its `pgaudit.` settings that this release has stored, and so a superuser. Any other `pgaudit.log` or `pgaudit.role` of an ordinary role
only adds to the trail, and the log names it at each login. The list is a new last field, so older rows read as empty.

**Cost.** An exemption that a superuser stored under `69d893fa` looks the same, and must be stored again.

**Test.** `a_role_that_exempted_itself_under_it_is_audited` in `cluster/last_release.rs`.
