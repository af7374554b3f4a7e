# A query whose function waited for a row showed later commits

Area: locks. Kind: wrong. Outcome: fixed.

An independent test of locks found it, with `locks/waiters_snapshot_moves_after_a_grant.py`. `SELECT balance, credit(1) ...` waited for a row, a GRANT or another node's death
came meanwhile, and the balance was one from after the wait. A function that inserted a child of a locked parent did the same.

**Cause.** The increment or the foreign key was only assumed, so the wait came at the commit. The premise about the schema had failed by then, and the second run took a new snapshot.

**Fix.** While a statement has a snapshot, neither is assumed (`may_assume_rows` in `txn/src/transaction/waits.rs`). It waits where it stands, and reads the definitions afterwards.

**Left.** An earlier statement of the same request, which has ended before the wait, still reads again. [What was tried](../waiting-with-a-commit-in-hand.md).

**Test.** The scenario `queueing/snapshots-outlast-a-grant.txt`, which has PostgreSQL's answers.

**Cost.** A round trip for each increment, and for each batch of parents, under a statement that has read a table, as in `SELECT pay(id) FROM orders`.
Such increments no longer overlap with others'. A lone call of a function is as before. Not measured.
