# The console took a password where SQL demands a certificate

Area: privileges. Kind: security. Outcome: fixed.

Listed without a script. `--client-certificate alone` and `and-password` did not reach it.

**Cause.** The node handed the verifier to the console whatever its own rule was.

**Fix.** It hands out none unless a password alone would do for SQL. Links still work.

**Test.** `cluster/privileges.rs::the_console_takes_no_password_where_a_certificate_is_demanded`.
