# A new row passed for one that had moved

Area: statements. Kind: wrong. Outcome: fixed.

Found by reading. An UPDATE named a row by a unique key, and waited for it. The holder changed both that key and the primary key, and inserted a row
with the old unique key and the same other values. The UPDATE ran again unseen and changed the new row, where PostgreSQL changes none.

Nothing says where a row has gone, so the check took any row for it that differed only in its primary key. Now a move also marks the key at which it
arrives, and only a row with that mark, and no other, passes. Anything else gives 40001. Two rows that both move, and exchange their unique keys, and are alike in
all else, still can't be told apart.

Test: the twins in `crates/sql/pgwire/tests/scenarios/queueing/moved-rows.txt`. Their first case gave `UPDATE 1` on `a10f0c9d`.
