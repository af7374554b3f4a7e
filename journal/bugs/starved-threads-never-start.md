# Nodes of many threads never started on a starved host

Area: hangs. Kind: stop. Outcome: fixed.

Six nodes of 64 threads, on four cores beside eight busy loops, went through 178 epochs in five minutes and never served. Nothing was lost.

**Cause.** A shard that is not open can't doze, so all 64 ticked every 5 ms, which was more than the host gave the node. The thread that makes links and answers probes then had a 65th
of that. The node was evicted as cut off, and its next incarnation needed all its links anew. The thread that renews the lease stood in the same queue, for up to seconds.

**Fix.** A starved thread with no requests ticks less often, down to once in 80 ms. By itself that left one eviction, after a silence of 540 ms. So a node that reports a queue of its own threads
for cores also has the longest patience for 20 s.

**Test.** `only_a_starved_thread_without_requests_ticks_less_often` and `a_queue_for_cores_earns_a_node_patience_for_a_while`. `threads::hundreds_of_shards_start_and_take_in_a_node_without_an_eviction`
shows it beside busy loops in sessions of their own.
