# FOR UPDATE beside a lateral union mixed a row's new values with its old ones

Area: snapshots. Kind: wrong. Outcome: fixed.

Found by a second reader, after locks had begun to work joins out again for a row that has changed. `t, LATERAL (SELECT t.n UNION ALL ...)` gave
the new `n` beside values made of the old one. Before that change it gave 40001. PostgreSQL 15 gives the first arm's new row twice.

**Cause.** A union was kept as any subquery is, though nothing says which arm gave the row.

**Fix.** Such a statement gets 40001 if its locked row has changed. A union that reads nothing of that row goes on.

**Test.** `unlike/lateral-unions.txt`. Its first statement gave the stale rows through a cluster before the fix.
