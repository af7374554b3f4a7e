# A statement's later part finds rows that were committed while its first part waited

Area: fast-paths. Kind: promise. Outcome: left.

`tests/known-issues/fast-paths/later_part_reads_after_a_wait.py` shows it, and passes on PostgreSQL. `0f2cabe1` does this for WITH queries that each write one row by its key.
"Save round trips in joins, loops, WITH queries and draws" extended it to parts that depend on each other, lock lists of keys, or only lock. Those now only try their locks.

**Cause.** A statement that reads nothing but the rows that it locks by key may wait with no snapshot (`plan/moment.rs`). Its later parts then take the newest rows.

**Why it is left.** A snapshot before the first lock costs every transfer in this style a round trip, and its hot rows their hand-over. In some 6,300 random pairs of a
statement and a holder, before that fix, 11 ended otherwise than in PostgreSQL. Each of those ended as it does there if the statement is sent after the holder's commit.
