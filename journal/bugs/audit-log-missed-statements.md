# The log missed some CREATE TABLE AS, and denials that a function caught

Area: privileges. Kind: promise. Outcome: fixed.

Shown by `privileges/audit_log_misses_create_table_as.py`.

**Cause.** CREATE TABLE AS with inputs takes a path of its own, and denials were logged only on their way to the client.

**Fix.** Both places now log.

**Test.** `cluster/privileges.rs::the_log_has_every_create_table_as_and_every_caught_denial`.
