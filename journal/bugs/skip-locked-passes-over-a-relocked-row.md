# SKIP LOCKED passed over an acknowledged update after a recovery

Area: fast-paths. Kind: wrong. Outcome: fixed.

Listed without a script.

**Cause.** A taker waits for the install of a row's writer, but not for one who only takes rows. A lock in mode `Update` with no condition was
taken for a deleter's claim. After a recovery every lock is taken again with no condition.

**Fix.** Only a commit's claim counts as that (`RowLocks::decide`).

**Test.** `an_acknowledged_update_is_not_passed_over_because_its_lock_was_taken_again` in the node's `scenarios/queues.rs`, which fails without the fix.
