# A sequence's row, a system view and a statement's time were taken ahead of an earlier lock

Area: fast-paths. Kind: wrong. Outcome: fixed.

Newly found, by asking what else is learned with no request. In a pipeline, `UPDATE t SET n = n + 1 WHERE id = 1` waited for another
transaction, and yet the next statement's `SELECT last_value FROM s`, `pg_locks` or `statement_timestamp()` was from before that one's end.

**Cause.** An increment's lock is only assumed until the transaction's next request. These make none.

**Fix.** A system view or a sequence's row waits for those locks first, as a draw does. A statement that started ahead of a lock and asks for its time runs again.

**Test.** `what_is_read_without_a_request_comes_after_the_lock_of_an_earlier_increment` in `cluster/shortcuts.rs`, which failed before.

**Wrong guess.** At first assumed inserts were settled too. That was needless, and `a_panic_keeps_the_answers_that_are_true_and_no_guesses`
failed, since its view was no longer read on a guess.
