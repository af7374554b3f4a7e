# A STABLE function often took a snapshot of its own, and saw half a transfer

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/stable_function_own_snapshot.py` and `snapshots/stable_function_has_own_snapshot.py`. One place in the executor lent the
statement's view to a function. A call anywhere else got none: in FROM, in a PL/pgSQL expression, in VALUES, a CHECK, an aggregate, or the
arguments of CALL and EXECUTE.

Now the callee fetches the view. A statement makes its view *current* whenever it runs, and a routine that is not VOLATILE borrows the
current one, wherever the call stands. COPY, DDL and an expression outside any query count as statements. Lending the view for the whole of
a statement was tried on paper and dropped: a foreign key's check would then have been held to a snapshot that it does not use.

Test: `together/one-moment.txt`. Cost: a few nanoseconds for each row returned.
