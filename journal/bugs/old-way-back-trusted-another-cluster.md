# `go-back` took another cluster for that of an earlier release's way back

Area: moving. Kind: loss. Outcome: fixed.

Left by [an earlier fix](go-back-trusts-any-cluster.md), and noted as a doubt. It has no script.

**Cause.** `69d893fa` named the slot by the database's number, which a drill's cluster has too.

**Fix.** For such a slot, `--from` must also take the subscription's password, which was random. If the operator has set another since, only the name counts.

**Cost.** One login.

**Test.** `way_back::no_one_goes_back_from_another_cluster_with_a_slot_of_the_same_name`.
