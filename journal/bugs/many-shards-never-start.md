# A cluster of 384 shards never started

Area: hangs. Kind: stop. Outcome: fixed.

24 nodes of 16 threads went through 20 epochs in 10 s, and did not serve within two minutes. Nothing was lost.

**Cause.** At each epoch every shard hashed 8,192 buckets against every shard, which was 64% of the CPU, and decoded a whole view from each other shard.
Heartbeats were each shard's own, so that work made it silent. A node was then evicted, which began another epoch.

**Fix.** Buckets go to nodes, and each is worked out when it is first needed. A node sends its view once to each other node, and its channels
acknowledge and beat without any shard. [The node is the unit](../the-node-is-the-unit.md) has the figures.

**Test.** `threads::hundreds_of_shards_start_and_take_in_a_node_without_an_eviction` in the cluster tests, and
`a_node_is_heard_and_mends_losses_while_none_of_its_shards_runs` in `compute/node/src/transport/switch.rs`.
