# A cluster of 384 shards never started

Area: hangs. Kind: stop. Outcome: fixed.

24 nodes of 16 threads went through 20 epochs in 10 s, and did not serve within two minutes. Nothing was lost.

**Cause.** At each epoch every shard hashed 8,192 buckets against every shard, which was 64% of the CPU, and decoded a whole view from each other shard.
Heartbeats were each shard's own, so that work made it silent. A node was then evicted, which began another epoch.

**Fix.** Buckets go to nodes, and each is worked out when it is first needed. A node sends its view once to each other node, and its channels
acknowledge and beat without any shard. [The node is the unit](../the-node-is-the-unit.md) has the figures.

**Test.** `threads::hundreds_of_shards_start_and_take_in_a_node_without_an_eviction` in the cluster tests, which needs `--ignored` and many cores, and
`a_node_is_heard_and_mends_losses_while_none_of_its_shards_runs` in `compute/node/src/transport/switch.rs`.

**What is left.** That test passes on 32 busy cores. On four, which other tests shared, a debug build went through 51 epochs: with 96 threads to a core, nodes were
evicted as cut off from their peers or the stores. It is a known issue. Ticking sleeping shards from one thread would cut what they cost when idle.
