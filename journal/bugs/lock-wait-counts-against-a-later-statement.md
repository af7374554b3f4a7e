# The wait for an assumed lock counted against a later statement's timeout

Area: fast-paths. Kind: promise. Outcome: fixed.

Newly found, by reading. Two statements that were sent together, and that would each have fitted into `statement_timeout`, failed with 57014.
A timeout could also be reported for an earlier statement than the one that waited.

**Cause.** The wait came when the assumption was verified, under the deadline of the statement that was running then.

**Fix.** Under a `statement_timeout` only the first statement after a rerun point speculates, and its assumptions are verified as it ends
(`Session::end_statement`). One that commits at once is not affected.

**Cost.** With a timeout set, a batch of statements takes a round trip for each write. A single statement or function call keeps the fast path.

**Test.** `the_wait_for_a_lock_counts_against_its_own_statement` in `cluster/shortcuts.rs`.
