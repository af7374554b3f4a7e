# With a CACHE, 192 shards queued for seconds at a sequence's counter

Area: hangs. Kind: promise. Outcome: fixed.

On 48 machines with `CACHE 1000`, payday did 130,000 a second at a p99 of 3 to 6 s, and whole nodes stood still in their INSERTs. With `CACHE 100000` it did 255,000 at 0.23 s.

The counter passed from shard to shard 25 times a second. A block's size followed the values that its shard had lately drawn, and one that stands in a queue draws none. So the blocks
stayed at about 6,000, and the queue stayed too. A block now grows with the time spent in the queue.

**Test.** `a_long_queue_for_the_counter_hands_out_a_million_values_a_second`, in `sql/catalog/src/sequence/blocks.rs`.
