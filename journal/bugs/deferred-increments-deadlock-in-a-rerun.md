# Transfers with deferred increments deadlocked after a node's death

Area: fast-paths. Kind: promise. Outcome: fixed.

Shown by a seed of `simulator --sql`: a function that adds to accounts in the order of their ids got 40P01.

**Cause.** A recovery raises the schema's version. A commit that finds this after a long wait runs again, and keeps its locks so as not to lose its place.
Two such commits had deferred increments on one row. Each second run asked for a lock there, and waited for the other's reservation. The same wait
for a lock had an exception for deferred increments, and the commit had none.

**Fix.** A commit that shares a row with others, by a deferred increment or a handover, is refused and keeps nothing.

**Test.** `a_commit_that_shares_a_row_keeps_nothing_for_its_next_run` in `compute/node/tests/scenarios`.
