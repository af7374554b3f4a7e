# A write that was sent behind a waiting one missed a REVOKE or a replaced function

Area: fast-paths. Kind: wrong. Outcome: fixed.

Found as a sibling of `locking-statement-reads-after-a-revoke.md`, and shown by `write_goes_ahead_of_a_change_of_definition.py`. The outcome was as if the second
write had been sent first.

**Cause.** Both statements ran before the commit waited for the first one's lock, and nothing checked the catalog again.

**Fix.** Whatever uses the catalog ahead of a lock adds a premise: the schema has this version. It is checked when the locks have been granted, by the
transaction or, for a commit, by its node. If it is false the transaction runs again, and may still speculate. [one-gate.md](../one-gate.md) says why the check is not finer.

**Test.** `together/definitions-after-waits.txt`, seen to fail, and the simulator's rule `definitions` with the planted bug `sql_definitions_not_checked`.

**Cost.** No request or frame. Each DDL statement makes the transactions of several statements that are then waiting or in flight run once more. Those
that have waited for 20 ms keep their locks, and so their places in the queue (`queueing/ddl-costs-no-place.txt`).
