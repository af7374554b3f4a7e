# Three terabytes

**The question that only many machines can answer.** One machine has no room for three copies of 40 billion transfers. With that history on 204 stores, do 24 nodes
carry 150,000 transfers a second with statement reads? And how long are the waits when a node is killed, a store restarts, a store is lost, and everything starts cold?

**Two that come first,** since they choose the machines. [At 300 GB](many-stores.md) the nodes' tunnels were the limit. Does a machine of 8 cores carry more packets than one of 4? Six machines can tell.
And on 24 nodes with a few stores, what holds up ordered ids: the tail's batches, the coordinator's packets, or forwarded commits?

**And one after it.** With the tail mended, does each doubling from 3 to 96 nodes give 1.8 times as much with ordered ids, and how near a million a second is that? The smaller sizes run side by side on the machines of the largest.
Does COPY load 100 GB, which with three copies is more than one machine has room for?
