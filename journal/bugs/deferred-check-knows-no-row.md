# A deferred check failed where PostgreSQL has none

Area: statements. Kind: promise. Outcome: fixed.

Tests of [an earlier fix](deferred-unique-check-comes-too-early.md) found it: `locks/deferred_check_comes_before_the_trigger_that_mends_it.py` (23503) and
`locks/deferred_unique_check_still_comes_too_early.py` (23505). `locks/deferred_unique_check_does_not_wait.py` has the same cause.

**Cause.** A check named a value, and PostgreSQL's names a version of a row. Moving checks by their values could only guess at which were still alive.
And every key of a deferrable UNIQUE constraint got a check, where PostgreSQL has one only for a key that may be taken.

**Fix.** A deferred check names its row, and the row's next write withdraws it (`catalog/src/deferral.rs`). A row that takes a deferrable key tries its lock at once.
If it gets that and the key is free, there is no check, and later writers' checks wait for it (`query/src/write/deferrable_keys.rs`).

A foreign key's withdrawn check is still made, after all triggers, so no slip in this bookkeeping can leave an orphan. So are the checks after a transaction's first 8,192,
which forget their rows to save memory. A later trigger may mend those, where PostgreSQL refuses.

**Left.** One who took a key that was not free holds no lock until its check, so a later writer does not wait for it. The key stays unique.

**Test.** The scenarios `order-of-deferred-work.txt` and `deferred-unique-keys.txt`.

**Cost.** Three more round trips for a deferrable key that is not free. An UPDATE or DELETE of children that have deferred checks runs without workers. Not measured.
