# A frozen node granted a lock to a request that had been waiting

Area: stalls. Kind: wrong. Outcome: fixed.

A tester found it. A client waited for a lock, and its node was frozen and evicted. Another node's client took the lock and committed. The node woke, saw the first holder hang up, and gave the waiter the lock and the old row.

**Cause.** An answer needed a confirmation only from after its request had come, however long ago that was. So did a statement after a `pg_sleep`, and a replication stream needed one only after its client had spoken.

**Fix.** It needs one from after it was made ([the design and its cost](../clocks-that-stop.md#only-the-stores-and-afterwards)).

**Test.** `it_grants_no_lock_to_a_request_that_has_waited_since_before` in the cluster tests, `what_follows_a_wait_needs_a_proof_from_after_it` in the protocol's, and the model `confirmations`.
The simulator catches `proof_from_before_the_wait`.
