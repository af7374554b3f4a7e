# A second deferred increment of a row deadlocked

Area: fast-paths. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `locks/second_deferred_increment_deadlocks.py`.

**Cause.** A slot could hold one increment, so the second took an ordinary lock, and waited for the others' reservations.

**Fix.** It is reserved too, and the slot's new version has the sum of the edits. The owner counts the transaction's own earlier reservations as ones that may fail, so a guard
that depends on them still leads to a lock.

**Test.** The scenario `unlike/repeated-deferred-increments.txt`.

**Cost.** A round trip for each. One that is rolled back stays reserved for as long as an earlier one does. The owner keeps each apart, so the 251st of one row takes a lock.
