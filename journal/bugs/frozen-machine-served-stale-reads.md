# A machine that was frozen with its clocks answered from its old cache

Area: stalls. Kind: wrong. Outcome: fixed.

An independent test of stalls found it. An evicted node woke with up to 250 ms of its lease left, and gave a balance from before the last commit.
So it did with errors, privileges, logins and the rows that a transaction had locked.

**Cause.** Only the lease vouched for an answer, and no clock showed that it was over.

**Fix.** No output leaves a connection until something that the node sent after the request came has been answered, by a party that would know
of its eviction ([the design and its cost](../clocks-that-stop.md)).

**Test.** `frozen_machines.rs` in the cluster tests. The simulator now checks every answer of SQL while a machine is frozen, and catches
`answer_without_confirmation`, `neighbour_confirms` and `next_life_confirms`.

**Not covered.** Two machines that are frozen at the same time could confirm each other, which was [fixed later](frozen-nodes-confirmed-each-other.md).
