# A cursor, SELECT INTO or an SQL function locked rows that it never returned

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/locks_rows_that_it_never_returns.py`. FOR UPDATE locked 256 rows at a time unless its own query had a LIMIT. It now does
so only if its caller is sure to read every row.

Test: `together/locks-given-back.txt`. Cost: a cursor or a loop over a query FOR UPDATE makes a round trip for each row.
