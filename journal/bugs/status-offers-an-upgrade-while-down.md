# The status offered an upgrade to a cluster that had the newest format

Area: stores. Kind: promise. Outcome: fixed.

A lead of the review of `69d893fa`. It showed after a full stop, with one store started.

**Cause.** Until there is a leader, a store has applied only its last snapshot of the control plane, or nothing.

**Fix.** Without a leader the status offers no upgrade.

Test: `the_status_names_the_step_for_two_missing_stores_and_its_risk` in cluster `missing_stores`. Cost: none.
