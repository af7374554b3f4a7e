# A procedure that had committed still ended in 40001

Area: locks. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `locks/procedure_that_has_committed_says_retry.py`. After its COMMIT, its DDL met an object that was being dropped.

**Cause.** [The first fix](committed-but-told-to-retry.md) knew only the engine's errors, and other layers make the same codes.

**Fix.** `Block::qualify` goes by the SQLSTATE, as the client does. That covers a procedure's own RAISE. It costs nothing.

**Test.** `cluster/refusals.rs`.
