# A cutover waited without end for any open transaction

Area: moving. Kind: stop. Outcome: fixed.

Found by a test of the fix: `moving/cutover_waits_for_any_open_transaction.py`.
With over 64 MiB of tables, it hung while a transaction that had written was open in any database of the source. It applied nothing, and named no one.

**Cause.** To compare the large tables before the pause, it makes a slot, and PostgreSQL first waits for all such transactions.

**Fix.** It waits 20 seconds for each, and then fails and names the sessions and prepared transactions, with the source open. Comparing in the pause instead would make the outage as long as the database is large, unasked. The first copy still waits without a limit, since no one waits for it to switch clients.

**Test.** `cluster/import_proofs.rs::a_cutover_names_the_open_transaction_that_it_cannot_wait_for`.

**Cost.** `69d893fa` cut over beside such a transaction. That now takes `--skip-comparison`. After the failure, as after any other, nothing follows until the import is run again.
