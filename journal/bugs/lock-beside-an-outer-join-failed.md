# READ COMMITTED got 40001 from FOR UPDATE beside a LEFT JOIN or a LATERAL item

Area: snapshots. Kind: promise. Outcome: fixed.

Shown by `lock_with_a_join_fails_under_read_committed.py`, if the statement waited and the holder changed a column that the join reads. A sibling
gave a wrong answer: an output with a subquery or a function that the rows were sorted by kept its value from the old row.

**Cause.** A lock could check conditions again, but compute nothing again. So it gave up.

**Fix.** `query/src/redo.rs` lists the steps between the locked tables and the lock, and repeats those that a newer row can change. Other tables keep
their rows, as in PostgreSQL.

Test: `together/locks-beside-joins.txt`. Cost: none unless the row has changed.
