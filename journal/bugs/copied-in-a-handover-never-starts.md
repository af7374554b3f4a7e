# Copies of a cluster that was stopped in handovers never started

Area: stores. Kind: stop. Outcome: fixed.

`stores/copied_in_a_handover_never_starts.py`, from the review of `69d893fa`. Two stores waited for each other for good.

**Cause.** A successor answered no peer before it served, and a copied disk serves all its slices at once or none.

**Fix.** A successor answers as soon as it has copied all of that slice.

Test: the store's `healing::copies_of_the_disks_start_though_two_successors_need_each_other`. Cost: none.
