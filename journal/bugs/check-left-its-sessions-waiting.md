# `tidepool check` left a waiting session for each table that it gave up

Area: operations. Kind: stop. Outcome: fixed.

An independent test of [an earlier fix](check-waited-for-a-prepared-transaction.md) found it, with `check_fills_the_connections.py`. Under a low `--max-connections`, not even a superuser could log in to finish the transaction. No release had the bug.

**Cause.** The node goes on with a table's check when the command has hung up.

**Fix.** The command cancels that session before it goes on. A cancel is a path that sessions take anyway, and dropping one in the middle of a statement is not.

**Cost.** Another check that waits for the same table is cancelled too, and tries again. A command that is killed still leaves its one session.

**Test.** `checks::the_tables_that_a_prepared_transaction_holds_are_named_and_the_others_checked`.
