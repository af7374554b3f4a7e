# `tidepool check` waited for ever behind a migration that waits for a prepared transaction

Area: operations. Kind: stop. Outcome: fixed.

An independent test of [an earlier fix](check-waited-for-a-prepared-transaction.md) found it, with `check_waits_behind_a_migration_that_waits.py`.

**Cause.** The command asked only whom its own session waits for.

**Fix.** It follows the waits to their end. It still names the oldest prepared transactions, since a wait does not tell which one it is for.

**Cost.** None.

**Test.** `checks::a_check_ends_behind_a_migration_that_waits_for_a_prepared_transaction`.
