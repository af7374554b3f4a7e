# A request that waited for a row ran as if it had arrived later

Area: locks. Kind: wrong. Outcome: fixed.

A request added to one row and waited for a second, and a later writer of the first went ahead of it. Or it read, and then waited: after a GRANT, a node's death or a wrong guess, the read showed what was committed meanwhile.

**Cause.** It had only assumed both rows, and waited at its commit, whose claims are all or nothing. A second run took new snapshots.

**Fix.** A request that is ahead of its locks no longer waits long. It runs again before anyone is told that it waits, and then waits at its statement ([the design](../waiting-with-a-commit-in-hand.md#sending-waiters-back)).

**Left.** A crowd is not sent back.

**Test.** `stalled_rows.rs` in the cluster tests. The generated interleavings no longer excuse a waiter that holds fewer locks than PostgreSQL's.

**Cost.** One more run for a request whose row stands still for twelve round trips, or 0.1 s.
