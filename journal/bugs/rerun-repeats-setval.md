# A transaction that ran again unseen repeated its `setval`, and a value was drawn twice

Area: fast-paths. Kind: wrong. Outcome: fixed.

Newly found, by reading. After `SELECT setval('ids', 100); UPDATE ...` had waited for a row that got another key, a second client drew 101 twice.

**Cause.** `setval` verified the transaction's guesses, but left the rerun point standing. That also serves to hide a moved row, a recovery or a deadlock.

**Fix.** `setval` gives up the rerun point (`Host::forbid_rerun`), like everything else that a rollback does not undo.

**Test.** `setval_is_not_repeated_unseen` in `cluster/leftovers.rs`, seen to fail.

**Cost.** Such a transaction now gets the error that the second run used to hide, as one that has answered its client does.
