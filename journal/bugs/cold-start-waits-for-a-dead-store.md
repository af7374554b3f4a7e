# After a power cut and one lost disk, the cluster waited for a store that had died before

Area: stores. Kind: stop. Outcome: left.

`stores/cold_start_waits_for_a_store_that_was_healed_away.py`, from a test of the fixes to the stores. Every slice had two good copies, and nothing started.

**Cause.** [An earlier fix](witness-that-was-away-not-awaited.md) made every cold start beside a lost disk wait for every member.

**Tried, and undone.** Stores that hold nothing were awaited only if a single disk was left of all that were in service. That [lost commits](cold-start-serves-before-its-witness.md).

**Why it is left.** A disk that is put back to just when its last companion hung leaves, bit for bit, this script's disks. Only the missing store can tell the two apart, and a wait that the status names is better than a silent loss.
`tidepool accept-loss --without N --commits-may-be-lost` ends the wait. Removing a store that is dead for good avoids it.

Test: that script, among the known issues.
