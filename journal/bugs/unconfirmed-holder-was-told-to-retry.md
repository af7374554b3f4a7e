# A holder of advisory locks was told only to retry

Area: locks. Kind: wrong. Outcome: fixed.

The simulator found it before any release, in seed 24 with SQL. A frozen node woke after its eviction, could not confirm an answer, and ended the connection with 57P03. The session held an advisory lock.

**Cause.** Every other way to that end says that the locks were lost, with 57P01. An application that is told to try again may go on as if it had them.

**Fix.** The connection's last word says so here too. At first that also replaced the 08007 of a request that had committed, which it now leaves alone.

**Test.** The simulator's rule `exclusion`, and `confirmations.rs` in the protocol's tests.
