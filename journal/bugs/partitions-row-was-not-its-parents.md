# A partition's row could not be passed as its parent's

Area: statements. Kind: promise. Outcome: fixed.

A doubt from reading the code. A trigger of a partitioned table got 42883 for `fee(NEW)`.

**Cause.** There was no cast between two tables' rows.

**Fix.** A partition's row is cast to that of any table above it, also for a call.

**Test.** The scenario `rows-of-partitions.txt`.

**Cost.** None.
