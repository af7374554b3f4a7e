# A statement that had waited for a row with a new key ran again, as if it had come later

Area: locks. Kind: wrong. Outcome: fixed.

It then changed rows that were inserted during its wait, missed the 40001 for one that had left its partition, and its request's earlier statements read again.
In an open transaction it got a needless 40001, and so did a cascade, a foreign key's check, and any waiter whose row moved twice.

**Cause.** Nothing said where a row had gone, so only a new snapshot could find it.

**Fix.** The move leaves the new key beside the old one, and the statement follows it under its own snapshot ([the design](../rows-that-change-their-key.md#following-the-row)). No move makes a request run again.

**Tests.** `queueing/moved-rows.txt`, whose answers are PostgreSQL's, and `a_new_key_does_not_hide_that_another_row_has_left_its_partition` in the cluster tests.

**Cost.** One more deletion in the log for each row that moves, and four round trips for each move that a waiter follows. A mover with unique keys saves a round trip.
A move that has spilled now gives 40001 also to a request that could run again.
