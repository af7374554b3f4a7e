# A copy dropped the row locks of a large prepared transaction

Area: backups. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `copies/restore_drops_a_prepared_transactions_locks.py`. After COMMIT PREPARED, a foreign key had orphans.
A later test showed it with a plain INSERT, whose key shares had spilled (`copies/restore_drops_a_prepared_batchs_foreign_key_locks.py`).

**Cause.** Bases, restores and pages all dropped the intents that write nothing. That was right before transactions could be prepared.

**Fix.** They keep them, but for those of formats 4 to 9.

**Test.** `heirs::a_large_prepared_transaction_keeps_the_rows_that_it_has_only_locked`.

**Cost.** The log is cut into other turns, so a restore that the last release began can't be continued.
