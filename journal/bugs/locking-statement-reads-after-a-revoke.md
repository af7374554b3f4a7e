# A statement that was sent behind a waiting write read rows from after its REVOKE

Area: snapshots. Kind: security. Outcome: fixed.

Newly found, as a sibling of `snapshot_is_younger_than_the_plan`. A role sent an UPDATE, which waited for a row, and with it a second statement. It then lost its
right to a table, and rows were written there. The second statement read them, if it locked any row itself, if the transaction had touched the same table, or if it was
an expression in PL/pgSQL, or a statement there that ran for the first time.

**Cause.** The first statement only assumed its lock, so the second was checked against the catalog before the wait. The earlier fix took the locks first only
for some statements.

**Fix.** Every plan that reads a row which it does not lock by its key awaits the earlier locks before it is checked (`Plan::await_earlier_statements`).

**Cost.** A read of the transaction's own row now settles its assumptions too.

**Wrong guess.** To run again whenever the schema's version has changed during the wait. Any DDL then cost a waiter its place, and `together/row-identity.txt` hung.

**Test.** The last three cases of `a_statement_reads_nothing_that_was_written_after_a_revoke` in `cluster/snapshots.rs`.
