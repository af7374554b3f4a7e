# A drain told a driver to retry a payment that had committed

Area: clients. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `answers/drain_says_retry_for_a_committed_payment.py`. psycopg's `execute()` raised 57P03, and the manual's retry paid twice.

**Cause.** A drain sent 57P03 unasked, right behind the commit's ReadyForQuery. The driver met it in the DEALLOCATE that it adds to the same call.
A demoted node, and one without a lease, refused that DEALLOCATE likewise.

**Fix.** Only requests for work are refused, and a DEALLOCATE or CLOSE on its own needs no transaction. A silent connection that may yet tidy up after a commit gets 08007.
[The options, and the limits](../turning-clients-away.md).

**Cost.** A drain takes up to 0.25 s longer. An idle connection with prepared statements, whose last request wrote, no longer learns that its next transaction did not commit.

**Tests.** `protocol/drains.rs` and `cluster/refusals.rs`.
