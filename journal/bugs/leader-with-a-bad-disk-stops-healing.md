# Nothing was healed while the leader's disk was full or hung

Area: stores. Kind: promise. Outcome: fixed.

`stores/leader_with_a_bad_disk_stops_healing.py`, from the review of `69d893fa`. The cluster stayed on two copies, and a new store got nothing.

**Cause.** Only the leader plans, by what its own lanes hear. It made way only if a lane's thread hung.

**Fix.** A leader with a lane that can't write hands over to a voter that can. If there is none it stays, so that full stores don't pass the lead around. And a store that is dead in either lane loses its vote, where only its logs used to count.

Test: cluster `full_disks::a_leader_that_can_write_nothing_makes_way_so_that_a_new_store_gets_slices`. Cost: one election.
