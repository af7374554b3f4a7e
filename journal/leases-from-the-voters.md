# A short lease from a quorum of the voters

**Problem.** A silent machine stopped everyone for 1.3 s, and a zone with Raft's leader in it for 2.0 s. The lease came from the leader, so it had to outlast
an election ([leases.md](leases.md)).

## Who grants

| Option | Verdict |
|---|---|
| The leader, with quicker elections | Reasoned. A lease of 250 ms needs an election in under 200, and every hiccup of the leader would stop all reads. |
| The stores of the node's log, until they have fenced it | [Modelled](leases-from-the-stores.md), and safe. But a view would be committed *before* the lease is over, so everything that acts on a view must learn to wait for the sealer. The heartbeats would run on threads that run SQL, and be answered by the lane that syncs. And a holder would no longer have seen every earlier view. |
| Commit "condemned", wait, and commit the eviction | Reasoned. Two commits, and a new stored form. |
| **Each voter by itself, until its Raft log evicts the node; it acknowledges that entry once its grants are over** | Built. The log is the fence, so nothing new is stored. "An evicted node's lease is over" and "a holder has seen every earlier view" both stay true, so nothing above the control plane needed a new argument. |

It also removed the leader's 50 quorum rounds a second. Renewals went from 10 to 25 a second.

The model (`crates/testing/models/src/leases.rs`) was rewritten for it, with a voter that restarts on an empty disk while its former process runs on, and with a voter that
is replaced. Each of twelve safeguards is needed. Two were missing from the first sketch:

- **Waiting before the append is not enough.** A voter that boots *copies* the eviction from its peers, and a follower may be elected with an entry that it has not waited for.
  So the wait is on the acknowledgment, in both directions, and not on the append.
- **Each single change of voters keeps a majority in common, but a chain does not.** From ABC by way of AB to ABD, A and D can evict a node that B and C have just granted a lease.
  Holding every change for a lease would have delayed the eviction of a zone, whose dead voter is taken out at the same moment. So a voter waits only for voters whose majority could miss its grants' quorums.

## When to evict

Safety does not depend on it, so the lease is fixed and only the *patience* grows. A lease that grew would make every booting voter wait out the longest.

| Setting | A silent node | A zone | Needless evictions |
|---|---|---|---|
| 1.2 s from the leader | 1.3 s | 1.99 s | |
| 250 ms from the voters | 0.35 s | 0.52 s | see below |

Those are the longest waits on four nodes at 1,000 transfers a second. [docs/faults.md](../docs/faults.md) has both settings of today's lease (0.42 and 1.37 s), and the waits at full load.

- **Peers' word** was to be part of the agreement. It is not: a node that its peers hear and the voters don't has no lease, and must go anyway.
- **The first rule** was ten times the worst delay that most members have had in the last half minute. On 24 nodes at 100,000 transfers a second, with nine tenths of
  the machine busy, that stayed at its floor, and no one was evicted.
- **That was not enough.** At a load average of 140 on 32 cores, two tests lost a node. Its links ran through the test's own process, which shared one scheduling group
  with a hundred compilers, while the other nodes had groups of their own and were never late by more than 2 ms. So one member also gets more patience while it is *often* late.
  One long stall counts for little, or pausing a node once would slow its later eviction.
- **The host's load average** was rejected as a signal: in a container it is that of strangers.

The price that remains: a steady node that stalls for 0.3 s loses its clients' transactions. `--tolerated-silence-ms 1200` buys the old behaviour back.

## A lapse must only delay

With 1.2 s, a lapse was rare, and failed the reply. With 250 ms, every stall of two stores would have. Replies now wait for the next grant. That is safe because membership
never comes back: a node that has a lease later was a member all along.

## A wrong lead

The first run of the zone evicted a healthy node too. The runner had left the previous case's firewall rules in place while the next cluster started, and they marked that node's connections.
