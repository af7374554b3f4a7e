# After a power cut and one lost disk, the cluster waited for a store that had died before

Area: stores. Kind: stop. Outcome: fixed.

`stores/cold_start_waits_for_a_store_that_was_healed_away.py`, from a test of the fixes to the stores. Every slice had two good copies, and nothing started.

**Cause.** [An earlier fix](witness-that-was-away-not-awaited.md) made every cold start beside a lost disk wait for every member.

**Fix.** Stores that hold nothing are awaited only if a single disk is left of all that were in service: three stores hold everything, one was written off, and another has lost data.
Otherwise a second disk vouches for the first. The control plane waits for the same stores, and only if one voter's record is left. A peer that was written off is never awaited.

**Why not narrower, or wider.** In the case that still waits, the disks are bit for bit those of that earlier loss, and the status had said that no store could be lost.
A disk that is put back to just when its last companion died leaves, bit for bit, this script's disks. So that cluster starts, and stops when the witness is back.

Tests: the store's `late_evidence::one_bad_disk_makes_no_cold_start_wait_for_a_store_that_was_dead_before`, and the last in cluster `missing_stores`. Cost: that last case of two bad disks is noticed late.
