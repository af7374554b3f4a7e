# A suspended portal found a later row

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`answers/suspended_portal_has_no_snapshot.py`). A query that locks by keys returned a row that was inserted after its first row was sent.

**Cause.** Such a plan takes no snapshot, and was guarded against waits for locks only.

**Fix.** `prepare_to_yield` takes one if the plan may read on.

**Test.** `portals::a_portal_that_locks_finds_no_row_from_after_its_first`.

**Cost.** One round trip, for a locking query of several parts that is read with a fetch size.
