# `tidepool check` waited for ever for a prepared transaction

Area: operations. Kind: stop. Outcome: fixed.

Found by an independent test of the operator's tools (`check_waits_for_prepared_ddl.py`). Beside a prepared ALTER TABLE, the check never ended, and said nothing.
The steps of an upgrade run it before the clients return, and so before the manager that would finish that transaction.

**Cause.** A table's check waits for its lock with no limit.

**Fix.** The command asks each second whether it waits for a prepared transaction. After 20 such seconds it names the table as not checked, and goes on. A plain `lock_timeout` would have failed checks beside a long migration too.

**Test.** `checks::the_tables_that_a_prepared_transaction_holds_are_named_and_the_others_checked`.

**Cost.** One query a second while a table takes longer than that.
