# A second Execute of a RESET portal closed the connection

Area: statements. Kind: promise. Outcome: fixed.

A lead from a test of the protocol, with no script. DISCARD and DEALLOCATE did the same.

**Cause.** The 55000 was taken for a reset that had failed, after which a pool must not hand the connection on.

**Fix.** That error is the client's own doing, and is only reported. No cost.

**Test.** `running_a_reset_twice_is_an_ordinary_error` in `pgwire/tests/protocol/portals.rs`.
