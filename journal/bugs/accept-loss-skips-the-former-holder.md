# `accept-loss --without N` lost commits that a running store had

Area: stores. Kind: loss. Outcome: fixed.

`stores/accept_loss_skips_the_former_holder.py`, from the review of `69d893fa`. In a handover one peer was behind, and the other died for good. After the step that the status advised,
acknowledged pages were gone, and every node panicked at each start. The former holder had those pages, and freed them.

**Cause.** A successor swept the former holder only if some peer had *said* that it did not serve. A peer that the operator excused said nothing.

**Fix.** The burden of proof is turned round (`can_do_without_former`). The former holder is swept unless a peer covers it, or each peer has served in every answer or is stood in for.

**Why it can't happen now.** An acknowledged write is on two of the former holder and the two peers. One store is excused, and the successor sweeps both others before it serves. The former
holder is freed only after that.

**Siblings.** A *peer* that did without the successor never asked the former holder, and no one asked a successor for what it had copied ahead. A catch-up that has waived any source now
sweeps the handover's other party (`further_source`). The status no longer says "loses nothing" where it knows that another store has lost data.

Tests: the first three of the store's `accepting_loss`, and the planted bug `excused_boot_skips_former`. The cost is one more sweep after `accept-loss`.
