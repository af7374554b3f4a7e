# A seat was given to a store that could not take it over

Area: stores. Kind: stop. Outcome: fixed.

From the simulator's `--outages`, which was written to trace a stall beside a cut between two zones. Moves for balance went on during the cut. Their slices were left with two copies, and one restart then stopped all commits until the cut was mended.

**Cause.** A successor copies ahead from any one holder, and then said that it was ready. To take over, it needs the former holder or both of the others.

**Fix.** It says so only while it hears those.

The same stall had three more causes, all in the trial. It cut zones apart before the status would have said that a store can be lost. Until a restarted store is a voter again, the other two need each other.
It did so while a healed zone's copies were still elsewhere. And it took stores without zones for placed by them, which is all that seed 7202323 showed. It now waits for the first two, and demands them.

A cut that begins within about a second of a handover between those zones can still leave the successor waiting. Commits then go on, but no other holder of that slice can restart until the cut is mended.

Test: the store's `handovers::no_seat_goes_to_a_store_that_is_cut_off_from_its_sources`, and the simulator's `commits_go_on_beside_cuts_between_zones_and_missing_stores`.
