# SKIP LOCKED took rows that the query around it never asked for

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found, as a sibling of `locks_rows_that_it_never_returns`. `SELECT * FROM (SELECT ... LIMIT 5 FOR UPDATE SKIP LOCKED) head LIMIT 1` locked five rows, which
other workers then skipped. So did a WITH query under a LIMIT, and EXISTS.

**Cause.** The head of a queue was taken as many rows at once as its own LIMIT allowed.

**Fix.** It is taken a row at a time if anything else in the statement may stop asking (`plan/queue.rs`).

**Test.** The end of `together/locks-given-back.txt`.
