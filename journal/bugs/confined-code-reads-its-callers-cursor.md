# Confined code read its caller's cursors

Area: access. Kind: security. Outcome: fixed.

A review of `tidepool.confine_code` suspected it; there was no script. An ordinary role's function fetched hidden rows from a superuser's cursor, and could take or free the session's advisory locks.

**Cause.** Both belong to the session, and take no privilege.

**Fix.** A portal notes the role that opened it, and confined code may use only its own role's. It may take only a transaction's advisory locks.

**Cost.** Four bytes for each portal.

**Test.** `confinement::confined_code_leaves_its_callers_cursors_and_advisory_locks_alone`.
