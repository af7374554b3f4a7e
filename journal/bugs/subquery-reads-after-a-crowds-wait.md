# A statement that joined a crowd read its other rows after the wait

Area: fast-paths. Kind: wrong. Outcome: fixed.

It was the second half of K13, and the case `crowded_row` of `locks/waiter_runs_as_if_it_came_later.py` showed it. An UPDATE of a hot row waited, and the subquery
in its RETURNING showed what the holder had committed.

**Cause.** The statement put off its snapshot until its first read. That was of the hot row, which a performance locks before it reads it.

**Fix.** A statement that locks rows, and reads others without locking them, takes its snapshot as it starts (`plan/moment.rs`).

**Test.** `chains::a_statement_in_a_crowd_reads_other_rows_as_of_before_its_wait` in the cluster tests.

**Cost.** No request, since it needed the snapshot anyway. It joins no chain now, but a follower's read of another row had to wait for its predecessors before, too.
