# An import that had lost its lock could write beside its successor

Area: moving. Kind: wrong. Outcome: fixed.

Listed without a script.

**Cause.** The lock was on one connection, and the writes on others. Read in the code, not reproduced.

**Fix.** Changes are applied on the connection that holds the lock. The connections of the first copy share another lock, for which a successor waits. Prepared transactions, which were looked for only before the source was closed, are looked for afterwards too.

**Test.** In `cluster/importing.rs`: `an_import_that_has_lost_its_lock_writes_no_more`, and `a_transaction_that_is_prepared_as_the_source_is_closed_stops_the_cutover`. Without the second look, that cutover succeeded and left the prepared row behind.
