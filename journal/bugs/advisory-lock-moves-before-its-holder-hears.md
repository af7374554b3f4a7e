# An advisory lock had a new holder while the old one was still connected

Area: fast-paths. Kind: promise. Outcome: fixed.

Found by reading. A node that is cut off is evicted after 0.3 s, but it ended its silent holders of advisory locks only after 0.75 s. The docs promised just "within a second", and no
read or write of the old holder could succeed. But a program that leads for as long as it is connected had a rival for 0.45 s.

| Option | Verdict |
|---|---|
| End the holder as the lease lapses | Every stall of two stores, or of the node, would depose all leaders |
| Evict a node that has such holders later | One idle session would double everyone's wait |
| **A session's lock is granted no sooner than 0.7 s after an eviction** | Built. It costs only those who take such a lock just then |

Locks for a transaction don't wait: some banks take one for each payment, and what a transaction does is fenced anyway.

**A sibling,** which the new rule found in `--sql` seed 41. A node that gave up on its lease, its log or a recovery freed such locks at once, and might never be evicted. It now keeps them until
their sessions have ended. I first blamed that seed's jump of the clock for cutting the 0.7 s short. That was not it, but could have been, so they are counted in ticks.

**Test.** The simulator's rule `exclusion`, with the planted bug `sql_advisory_lock_moves_early`. The sibling is rare there, so the scenario `a_node_that_gives_up_keeps_a_sessions_advisory_lock` plants it.
