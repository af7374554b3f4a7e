# Two silent stores among many got sound nodes evicted

Area: stalls. Kind: promise. Outcome: fixed.

A tester found it. In `two_silent_stores_get_sound_nodes_evicted.py`, two of 48 stores paused for 4 s, and half the nodes were evicted as cut off.

**Cause.** A node that has lost the stores for 1.5 s is evicted on the word of one that is prompt. A node was prompt about a store that it had not called, and among 48 stores it called an idle one only every 2 s.
Also, a shard that had been held up counted that time against the stores, whose replies it had yet to read.

**Fix.** Each node's first shard calls every store twice a second, as all do among few stores. The node's word is the worst of its shards'. Time between two ticks, beyond 250 ms, is not counted as a store's silence.
To have the control plane ask for fresh evidence would cost less, but would change what nodes and stores of two releases say to each other during a rollout.

Tests: `reach.rs` among the stores'. Up to 23 stores it costs nothing. With 204, an idle node of six shards makes about 1,100 calls a second, where it made 330 (counted, not measured).
