# Splitting a busy tail ahead of its rows

**Problem.** With [ordered sequences](ordered-sequences.md), all nodes insert into one leaf. Its owner gets
every claim and install of the cluster, and after each split every node's routes are wrong. On 24 nodes,
payday fell from 138,000 transfers a second to 63,000, and some waited for 1.5 s.

**Chosen: ordinary splits, at keys that no row has yet** (`compute/cache/src/tail.rs`). So there is nothing new
to recover, and a wrong guess costs only time. The keys are guessed from the rows, by reading their first 16
bytes as a number. That also suits timestamps, and needs nothing from SQL.

| Question | Chosen | Instead of |
|---|---|---|
| When is the next batch made? | The maker keeps the first leaf, and watches it fill | A mark that travels with a leaf, which needs messages; the dispenser, which knows no trees |
| How do nodes find the leaves? | One message to each for a batch, kept beside the routes | Their copies of the parent, which would be stale several times a second |
| What of those left over? | Retired after a second | Kept, so that `max(id)` would pass hundreds of empty leaves until the next rush |

**What the simulator found.** Retired leaves are crossed one at a time, so waste is not free. At first a batch
began with 32 leaves and doubled, up to 1,024, whenever rows reached its end. Keys that jump reach the end at once:
seed 429 made 10,000 empty leaves, and its audit timed out. Doubling only if the middle leaf has rows cured that.
In seed 93 single large commits still looked like a busy tail, and a scan took 2 s over their leftovers. A batch now
begins with four leaves, and only where nodes have taken turns.

**A wrong guess: that the long waits were the tail's.** They stayed, and `tidepool_lock_waits` showed 500 transactions
in line for the lock under which the dispenser is stocked. All had found it empty in the first moment, and each
took the lock only to learn that it was full again. Now one stocks it and the rest wait together. With 12 nodes on a
busy machine, the p99 of the first six seconds went from 1,800 ms to 54.

**Result.** Only a busy machine was to be had for the final code. With 8 nodes and 720 clients, alternating, ordered ids
gave 32,100 and 26,000 transfers a second, against 41,200 and 35,500 with `CACHE 1000`: 78% and 73%. On a quiet machine
with 24 nodes, before the stocker's fix and before chains, it was 72,500 against 160,000. Most of that gap was time in
the kernel, 166 µs a transfer against 37, probably because nodes then left the relay unless most requests were commits.
