# SKIP LOCKED passed over rows that an acknowledged commit had deleted and inserted again

Area: large-transactions. Kind: wrong. Outcome: fixed.

Newly found, by the cluster test `generated_transactions` (seed 6, in about half of the runs): straight after a commit, `ORDER BY id FOR
UPDATE SKIP LOCKED` found none of 81 free rows. It needs no spill.

**Cause.** The head of a queue waits for the installs of writers, but not for those of deleters, or a busy queue would stand still. A
transaction that deletes a row and inserts its key again keeps its deleter's lock. Wrong guesses: a stale note of where the last taker had
stopped, the sweep, and an outcome that seemed still open.

**Fix.** Such a commit is answered only once those installs have arrived, like that of a taker. A locker's commit waits likewise.

That first fix missed wide rows. Their installs wait for a split, and the question whether they had arrived passed them: 15 of 30 jobs were
found. The owner now keeps it behind them. As for any release, the commit waits for a second at most.

**Tests.** `so_are_jobs_that_come_back_too_wide_for_their_page` and `a_job_that_was_deleted_and_put_back_is_free_when_its_writer_has_let_go` in `compute/node/tests/scenarios`.

**Cost.** One more round trip for such a commit.
