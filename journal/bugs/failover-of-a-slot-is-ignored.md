# A slot's `failover` was accepted and ignored

Area: feed. Kind: loss. Outcome: fixed.

A slot that was made with `failover` was gone after a promotion, with the changes that its consumer had not read.

**Cause.** The option was taken to mean that a slot outlives its node, which every slot does. In PostgreSQL it means that a standby has the slot.

**Fix.** It is refused with 0A000, in the function and in both forms of the command, until slots reach a standby.

**Test.** `feed/slots.rs`, and the parser's own.
