# With several stores missing, the status named no step

Area: stores. Kind: promise. Outcome: fixed.

`stores/status_names_no_step_for_a_lost_zone.py`, from a test of the fixes to the stores. The cluster waited after a power cut, with a zone gone.

**Cause.** The advice was written for one missing store.

**Fix.** It names all of them, and says that nothing is lost only if no two that are missing or have lost data may hold one slice's newest writes.

Test: cluster `missing_stores::the_status_names_the_step_for_two_missing_stores_and_its_risk`. Cost: none.
