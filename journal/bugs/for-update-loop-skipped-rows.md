# A FOR loop over a query FOR UPDATE skipped rows that its body had written

Area: statements. Kind: loss. Outcome: fixed.

Shown by `statements/for_update_loop_skips_rows.py`. A loop over five payments joined to their account paid
one.

FOR UPDATE passes over a row that the transaction has written since the query began, as PostgreSQL's does. But
PostgreSQL's loop fetches 10 rows and then 50 at a time before it runs the body, unless the routine may
commit, and ours fetched one. `LoopRows` now fetches in the same numbers. Past the first batch both skip such
rows. The list guessed that the cause was that of WHERE CURRENT OF, which is true only of the script's last
case.

Test: `crates/sql/pgwire/tests/scenarios/alone/order-of-effects.txt`. It was played against `01ec486`, and
failed there. A loop that exits early has read up to 49 rows more.
