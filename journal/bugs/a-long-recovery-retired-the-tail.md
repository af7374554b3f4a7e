# A long recovery retired the leaves that a tail was about to fill

Area: stalls. Kind: promise. Outcome: fixed.

We found it on 12 nodes. After a recovery of 3 s, rows made up to 95,000 detours a second, and the rate stayed at a third for over a second.

**Cause.** A shard forgets a tail that has stood still for a second, and its empty leaves are then retired. That time ran on while the cluster was closed.

**Fix** (`ahead.rs`). It does not count. Test: the scenario `leaves_wait_for_their_rows_through_a_long_recovery`.
