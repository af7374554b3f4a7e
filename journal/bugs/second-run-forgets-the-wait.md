# A statement that had waited ran again for a later one, and took other rows

Area: locks. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `locks/second_run_forgets_the_wait.py`. An UPDATE waited for a row, and a later increment of the request matched nothing.
The UPDATE then changed the row that had replaced its own, or rows that were inserted meanwhile, or lost its place to a later waiter.

**Cause.** The increment was a false premise, so all locks were given up and all statements ran again, with new snapshots.

**Fix.** A row's owner says in its answer whether the request had queued. An attempt that has queued adds no more premises (`txn/src/transaction/waits.rs`).
[The options](../no-premise-after-a-wait.md).

**Cost.** After a wait, each later insert, increment and foreign key of the request takes a round trip, while the row is held. That [made a convoy](one-waiter-slows-every-chain.md), which is mended, and is the likely cause of most of [what payday has lost](../cost-of-all-the-fixes.md).

**What is left.** Who joins a chain still runs as if it had arrived when its turn came. An increment that was assumed *before* the wait was [mended later](premise-is-judged-after-a-later-wait.md).

**Test.** `pgwire/tests/scenarios/racing/finished-waits.txt`.
