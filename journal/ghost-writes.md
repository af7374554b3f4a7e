# Two writes that each reached one store

**The problem.** Seed 557 of the simulator read a row that had been deleted. Node 1 died while it
wrote the cut half of a split, which reached one store. Node 3 missed that version, split the page
again, and died the same way. Two eras later a node found the first cut, used its right half for two
seconds, and never had a reason to write the left. After an eviction from the cache, the next read
found the second cut, whose version was higher, and with it a right half that had none of those commits.

We had argued that one such *ghost* is harmless, and that a read's write-back settles it. Both are
true. What we missed is that a write-back keeps later reads from going *lower*, and not from going
higher onto another branch. In Paxos's terms, a reader that adopts a value must write it again under
its own ballot.

Thinking it through showed a second form, without the split: the higher ghost was written in the
middle of a replay, and lacks a change that the lower one has. The model in `crates/testing/models` confirms
both, in 12 and 15 steps.

**Options.** Only the last was built; the others were rejected by reasoning.

- *Write every page that is loaded with a version from an earlier era.* Plainly right, but after any
  eviction every cold read of history would cost a write.
- *Do so only when the read had to write back.* Wrong: the stores copy from each other, so the lower
  ghost may be on two of them by then.
- *Read all three stores in a recovery.* A recovery must work with one down.
- *Write only when relying on something that a ghost may lack.* That is a change that is still in the
  logs, or a cut that is not known to have reached a quorum. So a replayed install always dirties its
  page, and a split's image is marked and is written again when loaded in a later era.

**The cost** is one byte in each image, one empty delta after each split to show that the cut was
confirmed, and an empty delta for each page that a replay touches without changing. Not measured.
