# `nextval` gave a value that was drawn before a later one was seen

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/early_draw_goes_stale.py`, `fast-paths/spare_values_outlive_a_read.py` and `fast-paths/copy_draws_ids_ahead.py`.
Newly found beside them: the early value outlived the transaction's own `setval`, and a wait for more of a pipeline that had had no answer.

**Cause.** A value that was drawn early was dropped only by another request of the same transaction. Spare values were dropped in more
places, but not at a read at a guess, at an insert that found its key taken, or while a COPY waited for rows.

**Fix.** `Transaction::discard_draws` drops both kinds. It is called whenever anything is sent to the client or read from it, for a volatile
function of the connection, for a system view, and for `setval`. A guess and a taken key end a streak.

**Tests.** `a_value_that_was_drawn_early_does_not_outlive_news_of_a_later_one`, `spare_values_do_not_outlive_a_read` and
`a_copy_keeps_no_values_while_it_waits_for_rows` in `cluster/shortcuts.rs`. All failed before.

**Cost.** A client that waits for each answer no longer has its id drawn beside its lock. A COPY with a serial column makes about ten
more round trips for each read from its socket.

**Measured.** With [the fixes up to `e61b2ee`](../figures-of-the-first-release.md#what-the-fixes-for-correctness-cost), the median of the ledger's `orm` style
fell by 15%, from 16,273 to 13,824 transfers a second. Its client locks two rows, waits for each answer, and then draws an id, so this fix is a
likely part of that. The attribution is by reading, not by bisection, and the compiler's profile was stale too.
In noisier runs of `5d8ee447`, it fell by 5%.
