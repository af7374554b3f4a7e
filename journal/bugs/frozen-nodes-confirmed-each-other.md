# Two nodes that were frozen together confirmed each other

Area: stalls. Kind: wrong. Outcome: fixed.

A tester found it. Two machines were paused with their clocks and evicted. When they woke, they gave balances from before the last commit.
They also answered COMMIT PREPARED with 42704, which a coordinator takes for done, while the transaction stayed prepared.

**Cause.** A node took the word of any peer on another machine that had a lease. The peer's lease was as false as its own.

**Fix.** Only the stores confirm. Guarantors, echoes and machine ids are deleted ([the design and its cost](../clocks-that-stop.md#only-the-stores-and-afterwards)).

**Test.** `two_that_were_frozen_together_do_not_confirm_each_other` in the cluster tests, and the model `confirmations`. The simulator freezes several machines at once, and catches `neighbour_confirms`.
