# A taker passed the row of a taker that had ended

Area: locks. Kind: wrong. Outcome: fixed.

What was left of [locks that end one by one](locks-end-one-by-one.md). A worker read what the last worker had committed, and its next SKIP LOCKED passed that worker's job, whose release was still on its way.

**Cause.** A transaction's first take asked no other taker whether it had ended. Nor did it ask a deleter, or a holder of FOR SHARE.

**Fix.** The cost goes to whoever leaves a row in its queue. Before it commits or rolls back, it takes an ordinary lock beside its taker's lock (`txn/src/transaction/queue.rs`).
Takers ask the holders of all ordinary locks that are in their way, and so wait for the release of one that has ended. A worker that deletes its job, or moves it out of the queue's index, does nothing new.

Having every take ask had cut a queue of 600 workers to a tenth.

**Cost.** One round trip at the end of a taker that leaves its row, or rolls back. Takers behind it wait for its commit.

**Left,** and [fixed since](failed-taker-freed-its-rows-one-by-one.md): a taker whose commit fails, or whose client hangs up.

**Test.** `a_job_is_not_passed_while_the_release_of_an_ended_holder_is_on_its_way` in `node/tests/scenarios/queues.rs`, and
`a_taker_locks_a_row_again_before_it_commits_unless_the_row_goes_with_it` in `txn/tests/transaction.rs`.
