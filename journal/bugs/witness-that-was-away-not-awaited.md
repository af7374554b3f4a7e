# A cold start on two bad disks did not wait for a witness that had once been away

Area: stores. Kind: loss. Outcome: fixed.

`stores/witness_that_was_once_away_is_not_awaited.py`, from a test of the fixes to the stores. The cluster served without acknowledged commits before that store had started.

**Cause.** Stores without a seat, or written off, were not awaited. But it was the old disk that said so.

**Fix.** If a peer has lost data and none serves, a boot waits for every witness. The status names the one that is missing.
The control plane waits too. At first it did not, and in 4 of 34 runs its log then conflicted with the witness's, which failed an assertion of Raft's on three stores.

Test: the store's `late_evidence::a_cold_start_beside_a_lost_disk_waits_for_a_witness_that_was_away`, and one in cluster `missing_stores`. Cost: a power cut and a lost disk, beside a dead store that was never removed, [need `accept-loss --without`](cold-start-waits-for-a-dead-store.md) that store.
