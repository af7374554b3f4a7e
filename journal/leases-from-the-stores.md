# A short lease that the stores grant: the model

**Problem.** A node's death stops everyone for 1.3 to 1.9 s, and 1.2 s of that is its lease, which must outlast a Raft election
([leases.md](leases.md)). The aim is 0.5 s. A lease from a quorum of stores needs no leader, so it can be 250 ms. Promises 3 and 4 rest on it,
so it was modelled first (`crates/testing/models/src/leases.rs`, as of `a10f0c9d`). It was not built: [a lease from the voters](leases-from-the-voters.md) took its place.

## The rules that the model supports

1. One group, fixed for the incarnation, grants. A store grants a heartbeat unless it has fenced the node, and notes the time in memory.
2. The node keeps, for each seat, when it *sent* the newest heartbeat that was granted. It may answer until the second newest of those, plus the lease.
   A lapse only delays its answers: it may get the lease back for as long as a quorum grants.
3. A store's reply to a fence says how long ago it last granted. That is a duration, so no two clocks are compared.
4. The evictor takes any two such replies, and waits until the *later* of the two grants is older than the lease and a margin. Only then is any page, lock or copy of the node's given out.
   A node that has been silent that long costs no wait at all.
5. A proof of death names one incarnation, and spares the wait for that one. It does not spare the fence.
6. A store that boots learns both peers' fences, and then presumes that it has just granted.
7. Grants and replies to a fence carry the boot numbers, and both sides drop what a seat's earlier boot has said.

Each of the eleven safeguards is needed: the model fails without it, in 6 to 12 steps.

## What the proposal lacked

The proposal was rules 1 to 5, and "a restarted store presumes that it has just granted". That is enough while a seat's old process is dead.
It is not once [a seat can be given to another store](healing-stores.md), whose former holder may only be cut off:

- **The presumption must start when both peers know of the boot,** and not when the process starts. Until then the former holder and a peer can still renew the lease.
- **The node must heed boot numbers in grants.** Otherwise the former holder and one peer renew for ever, while the successor and the other peer fence.
- **The evictor must too.** Otherwise it counts a fence that only the former holder has, and the successor grants.

So heartbeats belong in the log lane's client, which has the boot numbers, and not in a link of their own.

## Options that were rejected by reasoning

| Option | Why not |
|---|---|
| Fence, and don't wait | A fenced node still answers reads from its cache. The model's shortest failure |
| Write grants to disk, so that a restart need not presume | A sync for each heartbeat, and a slow disk would end leases. The presumption costs one lease, and only if a node and a store fail together |
| Take the lease from whichever group answers | The evictor would need a quorum of every group before it could start to count |
| A closed port as proof of death | A firewall can send that |

## What the model leaves out

- When to evict. That decides only how often a healthy node loses its transactions, and is for measurements on a noisy host.
- Today's lease also promises that its holder has seen every view committed before it asked. A lease from the stores does not, so whatever relies on that needs another argument.
- A grant must not wait behind the lane's sync, or a slow disk delays reads. It may go at once, but a *refusal* and a fence's reply must wait until the fence is synced.
- A store that is written off, and a second evictor. The second asks again, and rule 4 holds for any two replies.
