# After an upgrade, logins waited for a prepared transaction that no one could finish

Area: schema-changes. Kind: stop. Outcome: fixed.

A test of the upgrade from `69d893fa` found it: `upgrade_waits_for_a_table_that_an_index_reads.py`. It is a remainder of [an earlier bug](upgrade-waited-for-a-prepared-transaction.md).

**Cause.** A step took its own table without waiting, but an index's function then waited for another one, which a prepared transaction held.

**Fix.** Every wait for a lock within a step ends after a second, and the step is left for a later login. It ends as a cancel does, since a function's
`WHEN OTHERS` would catch 55P03, and the index would get the handler's value.

**Cost.** While such a table is held, each login takes a second longer for each index that needs it.

**Test.** `last_release::no_login_waits_for_its_prepared_transaction_through_an_indexs_function`, and `no_handler_catches_the_end_of_an_upgrades_wait`.
