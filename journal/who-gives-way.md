# Who gives way when nodes can't reach each other

**Problem.** Twice the wrong nodes were evicted. In [an audit](audits/shards-and-chains.md), a node that was
cut off from all others was the last member, and kept two healthy nodes out for 90 s. On
[separate machines](first-scaling-figures.md), three healthy nodes were condemned in turn for one machine's stall.

Both came from judging one complaint at a time, with the youngest losing a tie. After a stall TCP brings links back
one by one, at 0.2, 0.6, 1.4 and 3 s, so the leader often saw a single edge. We infer this from the code and
reproduce it in a scenario; the machines' logs were not kept.

**Chosen for the stall: memory.** Complaints count for 6 s, also those that led to an eviction, and so does a late
renewal. Waiting longer for more complaints was the other way, but every client waits meanwhile.

**Chosen for the lock-out: appeals** (`membership/src/appeals.rs`). These were reasoned and not built:

| Option | Why not |
|---|---|
| Admit anyone, and let complaints sort it out | Each try stalls all clients for 2 s, for as long as the cut lasts |
| Evict a member that two outsiders can't reach | Three nodes that are all cut off would depose each other for ever |
| Require a majority of some configured size | Nodes come and go freely, and one alone may serve |

So the outsiders probe each other, and members give way only to a set that is larger and connected.

**What is left.** A single bad link, with no other sign, still costs the younger node its place: nothing tells the
two apart. Nodes count one each, whatever their threads.
