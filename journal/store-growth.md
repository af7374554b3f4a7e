# Adding stores to a running cluster

[Slices](slices.md) have since replaced this.

**The problem.** Pages hash to groups of three stores. At first the number of groups was simply the
length of `--stores`, so it could never change. Worse, a node given a shorter list would have looked for
pages in the wrong group, and been told that they were absent. The stores now record the *spread*, and a
node takes it from them.

**How pages move.** Only the last option was built; the others were rejected by reasoning.

- *Copy, stop, copy the rest, switch.* At peak every hot page changes within seconds, so the stop would
  last about as long as the first copy.
- *Write to both groups during the move.* Twice the traffic, and a delta then has two ways to lack its base.
- *Move one replica at a time, as a boot on another machine.* Boot numbers would make it safe for free,
  and it would allow adding a single store. But a store would need one set of boot numbers, peers and
  fences for every share of the pages.
- *Write only to the new group, and read through the old one.* A delta without its base already has an
  answer, which is to ask for an image, so writes needed no new rule at all.

**One group at a time.** A spread that names its target lets two operators start moves to six and to nine
stores at once, and a page written under the first would be looked for elsewhere under the second. As a
mere counter it has only one future, so `add-stores` needs neither the control plane nor any state.

**Addresses stay configuration.** Nodes learn of new stores by a rolling restart, which the cluster takes
anyway. Spreading addresses through the stores would have touched every process.

**Does it scale?** `examples/load` at 15,000 entries and 100,000 page writes a second, one run of 6 s each,
on one busy machine with one disk. So this shows the work of a store, and says nothing of throughput.

| Stores | Written by one, MB/s | Its cores |
|---|---|---|
| 3 | 60 | 0.78 |
| 6 | 30 | 0.46 |
| 12 | 16 | 0.41 |

Bytes halve with each doubling; CPU does not. Every node still sends every store a frame for each
checkpoint, and a store syncs about as often, only less at a time.

**Can the tests fail?** Using the new group before the old ones are closed, not reading the old group, and
sweeping only one old store were planted. Scenarios catch the first two; the third passed until a scenario
was written for it. A store that serves a node with an old spread passes too, harmlessly: the node drops
the reply once it sees the newer spread in it.

**A page was lost in a move** (`--seed 31560 --stack full`, one seed in over 30,000). A delta reached one store only, and that
store's disk then spoilt it. The new group swept all three old stores, and took "version 2 is lost" from one over the good
version 1 of the other two. The old group then freed its copies. We had reused the rule for a store that recovers from its
peers, where one loss must count, since the recovering store may have been the write's second holder. A new group hears from
all three, so now a page is lost only if two say so (`contents/page_sweep.rs`).

**The same seed then kept a page lost for ever.** Its only write had reached one store, and no peer could mend what it never had.
The same went for a page that the peers held in an older version. Such a store can't stand in for a dead one, nor help to read
that page. Three cures were weighed (`replica/inquest.rs` has the last):

- *Drop the note once both peers say "absent".* Wrong: the store has acknowledged the write, which may still be on its way to a
  peer. The two would make a quorum with one copy. A scenario now shows that.
- *Drop it, and boot as a disk that has lost data.* That needs no new argument, but it spends the one bad disk that a group may
  have, and takes over the peers' own notes of losses.
- *Boot in place, which voids the acknowledgment, and ask both peers afterwards.* The note is lowered to what they know, and not
  dropped, since the store may be the second holder of that older version. The price is one catch-up for a rare kind of damage.
