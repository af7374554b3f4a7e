# A store returns beside a dead peer

**The problem.** C is stopped in good order, so A and B write it off. B dies, and C is back. A and C hold everything, yet nothing committed until an operator ran `accept-loss`.
B's disk says that B stands in for C, and [with three stores no one can take that back](written-off-store-needs-both-peers.md). The control plane stopped too: among four stores its voters were A and B for three seconds.

## What was built

`replica/warrant.rs` and `register.rs` in the store, and the model `register`. It had a switch until someone else had tried to break it, with 100 rounds of a return and then a bad disk on 4 to 14 stores.

- A's word that it stands in for C lets C copy from A alone. If B dies while C copies, B has noted the boot already, and that is all. This needs no fourth store, and with large stores it is the longest window.
- Otherwise *arbiters* outside the slice save the boot in B's place. Whoever relies on B's word asks them first.
- A learner takes a dead voter's place at once, if the voters would else be two.

## What it gains

`benchmarks/run restart-and-a-death`, at 1,000 transfers a second on a busy machine: the longest wait was 0.20, 0.21 and 0.28 s in three runs. Before, the run never ended.
With 4 to 15 stores, the restarted one was ready 0.4 s after its start. If the second falls silent instead, that takes 4.3 s, which is how long the voters wait for it.

## Options

| Option | What decided |
|---|---|
| A trades its word for C against one for B, as [the first model](models-of-the-fourth-design.md) had it | A drops its word when C announces itself, so this does nothing for a death during the catch-up. And C and A write B off in the usual way afterwards |
| The control plane is the register | The lanes start without it, by design |
| A fixed fourth seat | A boot that leaves out a dead peer would need it, so two dead stores would stop a restart that works today |
| Every store, with large quorums | A store that died long ago would block every return. An old disk has an old list of members, too |
| **Each of the two names its arbiters, and the other saves that** | A dead arbiter is replaced within a heartbeat, or dropped. A word names who can refute it, whatever the map has become |

## Wrong guesses

- **Any fourth store will do.** Promise 6 allows one bad disk *in each slice*. If the arbiter shares no slice with A, both may go back together, and the return is forgotten.
  So a lone arbiter must share a slice with each holder, and otherwise it takes two that share one with each other.
  Four stores in three zones have neither: the two in one zone share no slice. They wait as three do. Five stores are enough, if no zone has three.
- **The arbiters can be told last.** A might restart on an old disk in between, and find nothing. The sweep comes after them, and shows that A still ran.
- **A boot in place can take a new number.** The peers may have written off the one between, and B would then stand in again. So it keeps its number.

## What still waits

- Two stores that go within the time of a write-off, or a C that restarts again before it has caught up. No disk is then provably current.
- An arbiter that dies together with B, as when B's zone fails.
- Among four stores, a C whose share has been moved away but for the last slices. It may then share none with the arbiter.
- A successor that is seated while the former holder is catching up. The warrant is in that one's memory.
- A new wait: C is dead, A restarts, and an arbiter dies just then. `accept-loss --without` that one ends it. If it shares a slice with A, it was waited for before too.

## The cold start beside a store that was healed away

[That wait](bugs/cold-start-waits-for-a-dead-store.md) stays. It was proposed to strike such a store from the witnesses in the map. But a disk that is put back has the map in which it is struck, though it may have returned since.
That is [the loss](bugs/cold-start-serves-before-its-witness.md) for which an earlier fix was undone, and the guarantees promise the wait. A register does not help: whoever could have recorded the store's return is the one that is missing.
