# EXECUTE's statement saw what its arguments wrote

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found, by the final audit. In `EXECUTE show (bump())`, where `bump` updates a row, `show` read the new row.
PostgreSQL takes the snapshot before it works out the arguments, and reads the old one.

**Cause.** The arguments shared a view with the statement only if they read at its snapshot themselves.

**Fix.** A query gets the view that was made before its arguments, if they call a function. A write begins after them, and so does not miss
what they wrote. EXPLAIN ANALYZE keeps their snapshot and sees their writes.

**Siblings.** Each argument of a PL/pgSQL cursor had a snapshot of its own, and they now share one. CALL was right, and CREATE TABLE AS EXECUTE
is refused.

**Not followed.** If an argument is a function in SQL whose last statement writes a row, PostgreSQL's prepared UPDATE passes over that row, though it
finds it after a function in PL/pgSQL. Here it finds it after either.

**Test.** `alone/arguments-that-write.txt`.
