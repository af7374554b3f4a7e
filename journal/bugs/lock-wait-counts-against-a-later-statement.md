# The wait for an assumed lock counted against a later statement's timeout

Area: fast-paths. Kind: promise. Outcome: left.

Newly found, by reading. `tests/known-issues/fast-paths/lock_wait_counts_against_a_later_statement.py` shows it, and passes on PostgreSQL.

**Cause.** The wait comes when the assumption is verified, under the deadline of the statement that is running then.

**Why it is left.** One request settles the assumptions of many statements, so its wait can't be shared out among them. Not guessing under a
`statement_timeout` would cure it, and take the fast path from everyone who sets one. The error loses nothing.
