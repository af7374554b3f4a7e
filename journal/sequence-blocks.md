# Sequence blocks follow demand

**Problem.** Under load each node must fill its own leaves and rarely touch the counter. On a quiet
cluster people expect 1, 2, 3, whichever node they reach. A fixed CACHE gives one or the other.

This was reasoned, not measured.

**Growing with the count of values used** needs no clock, and bounds gaps to a fraction of the
total. But to keep the first values gapless it has to start slowly: about a hundred draws a node,
all on one row, just as a load starts. And it never shrinks again.

**Chosen: the rate.** Below 64 values a second a node draws exactly as many as there are
connections waiting, so nothing is left over. Above that it draws eight times the last second's
demand, up to 131,072, and draws the next block in the background when a quarter is left.

**`setval` on one node must void the blocks of all.** Closing the sequence's table lock would deadlock
with the caller's own transaction, which is inside it, since `setval` commits on its own. Instead it
counts a reset in the counter's row and closes a table lock that no one enters, only to raise the schema
version. A node that sees a new version checks the count before it uses a block again.

**Many quiet nodes queued for the counter.** A draw holds it through a log sync, so the whole cluster
gets a few hundred draws a second, and the queue kept each node's own rate below the threshold. Counting
the other nodes' draws as demand eased that, but takes a few rounds of the queue to work, and again
after each lull. Now the queue itself is the signal: a node that sees the counter move by two values
while it waits takes at least 256. A busy lock alone would not do, since a lone client that goes from
node to node meets its own last draw. The price is a gap as soon as three nodes draw at one moment.

**Busy nodes on a slow network took seconds to get going.** With 24 machines and 14,400 clients, a
commit took 47 ms, and so did each turn at the counter. The first five seconds of a run went from
83,000 to 247,000 transfers a second, and one node's clients waited 2.4 s. I put that down to each node
needing three turns to reach a block that lasts; I did not trace it. A node that has queued now takes
64 values for each connection that waited with it. The largest block was 32,768, which by the same
arithmetic keeps the counter half busy at 250,000 a second.
