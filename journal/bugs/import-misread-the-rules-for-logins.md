# An import carried passwords that the source refuses

Area: moving. Kind: security. Outcome: fixed.

A tester had a role under an `ldap` line, or behind a `reject` of all users, with an old password. After the cutover that password let it in. So did that of a superuser outside a `+group`.

**Cause.** One query looked for the first line that took a password, and passed over all others. `pg_has_role` puts a superuser into every group. Rules that could not be read barred no one.

**Fix.** `hba.rs` works out which lines a role can reach, by network and encryption. The first that names the role decides. Without one, a line must take the password, and none may ask for another proof from afar.
`local` lines don't count, nor does `trust` beside a line that keeps the role out. A file with an error, or one that can't be read, admits no one. Each password that is left behind is named.

Test: `import_differences::a_password_is_carried_only_if_a_rule_that_is_reached_takes_it`.
