# A setting's value reached the statistics and the log if it had no quotes

Area: access. Kind: security. Outcome: fixed.

Found by a test of [an earlier fix](secrets-in-execute-and-set.md): `access/statistics_keep_a_stored_settings_value.py`. `pg_stat_statements` kept the value of `ALTER ROLE app SET app.key = secret`.
Reading the code showed a sibling: the audit trail logged the value of `SET app.password = secret`.

**Cause.** A name counted as a constant only in a statement that began with SET, and only for the statistics.

**Fix.** One reader (`setting_values.rs`) finds the values of SET, and of the SET clauses of roles, databases and routines. The statistics hide them always, and the trail if the statement mentions a password.

**Cost.** Such statements that differ only in their values are now one entry.

**Test.** `no_constant_survives` in `session/src/statistics/text.rs`, and `cluster/passwords.rs`.
