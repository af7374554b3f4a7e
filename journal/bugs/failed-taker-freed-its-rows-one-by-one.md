# A taker whose commit failed, or whose client hung up, freed its rows one by one

Area: locks. Kind: wrong. Outcome: fixed.

What was left of [a taker that passed an ended taker's row](taker-passed-an-ended-takers-row.md). Whoever had got one of its rows could find its job busy in the next SKIP LOCKED.

**Cause.** The transaction's own code told the owners of its jobs before a rollback. These two ends come from the node, and passed that by.

**Fix.** The node does it, for every end but a commit (`own_up` in `node/src/transactions/parting.rs`). It frees no row and no table until the jobs' owners have answered.

**Test.** `whoever_gets_a_row_of_a_taker_that_has_not_committed_finds_its_job_free` in `node/tests/scenarios/queues.rs`.

**Cost.** Such a taker holds its rows for a round trip more, as one that rolls back did already.
