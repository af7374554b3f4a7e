# A clone took the original's place, and restores gave its rows unasked

Area: backups. Kind: loss. Outcome: fixed.

A copy of the disks ran under the original's addresses, and backed up first. The original was refused from then on, and a restore gave the clone's rows.

**Cause.** Such a copy has the same disks, inputs and place as a cluster that has moved, so no protocol can refuse it. But only the refused backup's log told of the conflict.

**Fix.** A cluster that is refused leaves a claim in the place, which says how far it has each series (`backup/src/dispute.rs`). A state beyond that is restored or promoted only with `--folder`.
One that is proved to be the copy leaves none, so a rehearsal on copied files does not disturb production's restores.

**What is left.** Until the original tries to back up, nothing can know of it. A standby that has followed the clone by then stays there, but [is not promoted unasked](standby-of-a-clone-was-promoted-unasked.md).

**Test.** `other_clusters.rs`.
