# A write that is sent behind a waiting one misses a REVOKE or a replaced function

Area: fast-paths. Kind: wrong. Outcome: left.

Newly found, as a sibling of `locking-statement-reads-after-a-revoke.md`. `tests/known-issues/fast-paths/write_goes_ahead_of_a_change_of_definition.py` shows it, and passes
on PostgreSQL. The outcome is as if the second write had been sent first. DDL that closes a table which it uses waits for it.

**Cause.** Both statements run before the commit waits for the first one's lock, and the commit does not check the catalog again.

**Why it is left.** The commit would have to be refused if the schema's version has changed while it waited. That version rises with any DDL, so each would cost all
waiters their places. It needs a check of just the definitions that the transaction has used.
