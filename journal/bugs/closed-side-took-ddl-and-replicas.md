# A closed side took DDL, `nextval`, and writes to later tables or as a replica

Area: moving. Kind: loss. Outcome: fixed.

Found by a review, and shown by a tester: a superuser's job that says BEGIN READ WRITE got them all acknowledged, after a cutover and after `go-back`.

**Cause.** The fence was one ordinary trigger on each table that existed.

**Fix.** tidepool refuses by itself, wherever it would in a read-only transaction, while the database has the setting `tidepool_import.fence` (`sql/session/src/fence.rs`). Statements about roles and databases pass.
On PostgreSQL the triggers fire always, and let only the way back's workers pass, and the emptying of a table that it is to copy again. Event triggers refuse DDL. With a way back they let it pass, and fence each new table.

**Still open.** `nextval` and `setval` on PostgreSQL, where no trigger sees them and no privilege binds a superuser. Exhausting each sequence would refuse them.
But the documented way to open the source by hand is ALTER DATABASE, which no trigger sees either, so it would open with every sequence dead.

**Cost.** Each write on tidepool looks through its database's settings. One more ALTER TABLE for each table in a cutover's pause.

**Test.** `closed_sides::a_closed_source_takes_no_definition_and_no_replicas_write`, and the test after it.
