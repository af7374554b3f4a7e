# Open transactions outlive another node

**Problem.** A new era dropped every lock and failed every open transaction on every node. Transfers were run again unseen, so
the benchmarks never showed it. But a batch of six minutes on 24 nodes fails if any of them does, and a session lost its
advisory locks, and so its connection, to a node that it had never heard of.

Only the chosen design was built.

| Option | Why not |
|---|---|
| Keep the locks on surviving pages, and rebuild only the lost ones | Every queue, chain, gap, probe and reader would have to be cleansed of the dead node, and an operation that was passing through it is lost unnoticed. It saves time only for transactions with many thousands of locks. |
| Log the locks | Every lock would pay for a failure that is rare. |
| Lock again lazily, and check at the commit that nothing changed | Others could take the rows meanwhile. A batch would fail after all, and an advisory lock would not be one. |
| **Drop everything as before; each node locks again before anyone opens** | Built. Oracle RAC rebuilds its lock directory from the holders in the same way. |

The owners needed no change: a lock that is taken again is an ordinary one that doesn't wait.

**After the replay, not beside it.** That is one more exchange between all nodes, but a reservation is judged against its row,
and in the middle of a replay that row may be missing.

**A commit starts again from its claims.** Its node used to forget a row's lock once the commit was past its claims. I thought of
locking such rows again by what is written. But that would weaken `FOR UPDATE`, and let a child row in just before the commit.
So the list of locks now stands until the install.

**Followers got simpler.** At first they failed with 40001, as everything had. But losing a provisional row is what a cascade is,
and that already has a way back to the last rerun point. So the simulator now accepts no error at all that is blamed on a recovery.

**What it costs.** A node remembers each lock's modes, and a read keeps its keys until it is answered.

**Planted bugs.** Eight were planted, and the simulator caught seven within 120 seeds. It missed `relock-outlives-transaction`, which
needs a transaction to end while its lock is on its way, and the release to overtake that.
