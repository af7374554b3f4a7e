# Any change of epoch failed the transactions that had drawn under a shared row

Area: hangs. Kind: promise. Outcome: fixed.

On 48 machines, 32,000 transfers with lazy increments retried in a minute, most likely for demotions of other nodes.

**Cause.** Each epoch began with a new coordinator's memory, also on the same shard. So every rank was lost.

**Fix.** [A coordinator that stays keeps its ranks](../ranked-draws.md#across-an-epoch).

**Test.** The node's `ranks_keep_their_order_across_any_other_epoch`, and the simulator's mark `rank_asks_again`.
