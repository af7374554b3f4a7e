# Slow nodes were demoted and restored every few seconds

Area: hangs. Kind: promise. Outcome: fixed.

On 48 rented machines, whose hosts took half the time of some, an epoch began every 3 s. Each closed the cluster for 64 to 400 ms.

**Cause.** Four times the usual round trip for a second was enough for a demotion. Each change had an epoch of its own, and nothing bounded their number.
The more nodes were demoted, the sooner each was restored, and a relapse after a minute was forgotten.

**Fix.** [Changes must be worth their epochs](../slow-nodes.md#rationing-the-changes).

**Test.** `spells_of_mild_slowness_cost_no_epoch` and `many_worse_spells_cost_few_epochs_and_a_crippled_node_still_goes_at_once`.
