# An XA manager gave up a payment that it had decided

Area: clients. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`: `copies/xa_manager_gives_up_a_decided_payment.py`. A node was drained, or lost its lease, between PREPARE and COMMIT PREPARED.
The other database was debited, ours stayed prepared, and Narayana's recovery never sent the commit again.

**Cause.** The answer was 57P03. For either decision, pgjdbc maps only connection errors to "try later", and all others but 42704 to "rolled back".

**Fix.** Each failure of a decision that may pass is 08007, also a timeout, a termination and full disks. So is the last word to an idle connection that has prepared a transaction, or that
in a drain could finish one. A draining or demoted node serves decisions. [The options](../turning-clients-away.md).

**Left.** A standby that is not yet promoted says 25006, as PostgreSQL's does.

**Cost.** A drain lists the prepared transactions once for each silent connection.

**Tests.** `protocol/drains.rs` and `cluster/refusals.rs`.
