# The audit trail logged a password that was not called one

Area: access. Kind: security. Outcome: fixed.

A password that went into a setting or a table, from which a later statement gave it to a role, was in the log. Strings were hidden only if a statement or its routines mentioned a password.

**Fix.** No guess can be right, so a new cluster hides all strings, comments and values of dotted settings, and all parameters but numbers and booleans. `tidepool.audit_constants` shows them.

**Which cluster is new.** An upgraded one must give its auditors what it did. A mark in the control plane would not follow a restore or a standby. A mark written by the first DDL would need a lock that all first DDL shares.
So each role and database has a field that reads as false in rows of earlier releases, and one such row makes the cluster old. Every stored setting of the audit trail is in such a row.
An old cluster that never stored a role or a database has no auditors, and counts as new.

**Tests.** Cluster `passwords` and `last_release`.
