# A statement that waited behind ALTER TABLE kept the old types

Area: schema-changes. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `schema-changes/queued_statement_keeps_the_old_types.py`: 1234567.89 was stored as 1234570, a time five hours off,
and every waiting `RETURNING *` got 0A000.

**Cause.** Parse bound its statement, and so settled the types of the parameters and the result, without entering the table locks. Only the Execute waited.
So did a named Parse, SQL's PREPARE, and the Parse of a DECLARE or CREATE TABLE AS with parameters.

**Fix.** All of them bind through `Session::enter_with_reading`, as a simple query does. As in PostgreSQL, a Parse now begins the transaction, waits for the
locks and keeps them to its end. Binding again from the client's bytes was the other way, but a Describe may have told the client the old types by then.

**Test.** `migrations::parameters_and_results_get_the_types_from_after_the_wait`, which fails on `69d893fa`.

**Cost.** A Parse enters its locks, which takes no message. It waits behind DDL, is refused by a node that does not serve, and above READ COMMITTED takes the snapshot.
So SET TRANSACTION must come before a query's Parse, as in PostgreSQL.
