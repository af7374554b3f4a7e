# A large transaction's locks held up sharers and duplicate inserts

Area: large-transactions. Kind: wrong. Outcome: fixed.

Once a transaction had spilled, its FOR SHARE and other sharers waited for each other, or skipped each other's rows. And an INSERT of a key that
it had only locked waited for it to end.

**Cause.** Its locker took a `Share` lock as an update's, in order to write the intent. And an insert waited for any intent.

**Fix.** The transaction takes `Share` locks itself. When they outgrow its memory, those that no one else shares become intents, under locks
that no one notices (`spill/sharing.rs`). An insert takes an intent that only locks a row for a taken key. So does the owner, behind a mere lock,
if the intent is a row however its writer ends. [One case is left](insert-waits-for-a-locked-new-row.md).

**Tests.** `large_transactions_share_rows_with_each_other_and_with_small_ones` and `an_insert_waits_only_for_an_intent_that_may_free_its_key` in
`compute/txn/tests/spilling`, and `scenarios/racing/spilled-locks.txt`, which is played on PostgreSQL and with every row spilled.

**Cost.** A spilled FOR SHARE fetches its row twice.
Two large transactions that share more than 384 MiB of the same rows no longer take turns: the second gets 54000.

**Wrong guesses.** That this needed a new stored form: an intent always had the mode `Share`, and others passed it. And that a batch could wait for its
installs by repeating its releases. An install waits for a split and a release does not, so FOR SHARE overtook the transaction's own write. Review found
that before it was merged. The owner now holds such a lock back (`a_large_transaction_locks_its_own_row_only_after_the_install`).
