# Transactions and logins began for clients that had hung up

Area: hangs. Kind: promise. Outcome: fixed.

Found by a flood of clients with timeouts of 1 s. Neither the wait for admission nor the door's line looked at the socket. So an overloaded node spent its time on clients that had gone, which made more of them go.

**Fix.** Both waits end at a hang-up. [The entry](../clients-that-give-up.md) has the rest.

**Tests.** The last two in pgwire's `protocol/turnstile.rs`.
