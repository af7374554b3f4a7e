# A try-lock or NOWAIT failed after the holder's end had been acknowledged

Area: snapshots. Kind: promise. Outcome: fixed.

Shown by `snapshots/lock_outlives_its_transaction.py`. The client was answered while the releases were on their way. A transaction that
rolls back, or that commits with locks on keys which it has not written, now waits until their owners have let go
(`node/src/transactions/parting.rs`). So does one that is about to run again, which could find its own advisory lock taken, and one that has
taken the head of a queue.

A written row needs no such wait, since a read waits for its install. But a scan of an index could skip that read, and no longer does under
NOWAIT or SKIP LOCKED. The wait is for a second at most, so that a dead owner can't keep an outcome from the client.

Test: `cluster/snapshots.rs::no_lock_is_found_taken_once_its_holder_has_been_told_of_its_end`. Cost: one more round trip for those
transactions, such as one that inserts a child of a row which it does not update.

**Measured.** With [the fixes up to `e61b2ee`](../figures-of-the-first-release.md#what-the-fixes-for-correctness-cost), the median of the ledger's `outbox` style
fell by 15%, from 16,408 to 13,959 transfers a second, though the runs overlap. Each of its workers takes the head of a queue, and so makes that
round trip. `journal`, which has no queue, fell by 9%. The attribution is by reading, not by bisection, and the compiler's profile was stale too.
In noisier runs of `5d8ee447`, both fell by 26%, which shows no cost of this fix.
