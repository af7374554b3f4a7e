# Leases without a disk, and nodes that never look for the leader

**Problem.** A dead node must be evicted within about 1.5 s, yet the death of the control plane's
leader, which takes a good part of a second to replace, must cost no node its lease.

These choices were reasoned; the measured results are in `control-plane-timings.md`.

**Leases in the Raft log, or in the leader's memory?** In the log, 24 nodes would cause 240 syncs a
second on three disks that are busy with commits, and a slow disk would expire leases. In memory, a
new leader must presume that every lease was just renewed. That only delays an eviction when a node
and the leader die together. I chose memory, with a quorum round after each request's arrival.
openraft's cheaper lease read would have made safety depend on a second set of clocks.

**Finding the leader.** A client that follows redirects needs a timeout to notice that the leader is
paused, and that timeout comes out of the same 1.2 s as the election. Sending each renewal to all
three voters costs 720 small messages a second for 24 nodes and no code at all.

**Replies or states?** I began with a reply for each wish (admitted, leaving, retired). Every one
needed its own rule for loss and duplication. Sending the whole state, a few KiB and only when it
changes, replaced them all: a joiner finds its token in it, and an evicted node finds it gone.

**Cut-off nodes.** The plan was to stop renewing such a node and wait out its lease. Adding it up:
1 s to suspect, 0.3 s to be sure, 1.3 s for the lease, and then recovery, which is over the 3 s
that clients may wait. But such a node still reaches the stores, so it can be told, and can
surrender its incarnation at once. The wait remains only for one that doesn't answer.

**A hazard found while writing the argument.** An eviction decided in one term can sit in a queue
and be appended in a later term of the same store, after another leader has renewed the lease.
Proposals now carry their term, and the state ignores them in any other.
