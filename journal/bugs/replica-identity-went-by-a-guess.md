# The check of replica identities guessed which partitions a write reaches

Area: statements. Kind: wrong. Outcome: fixed.

Found by tests of [the last fix](empty-partition-needs-no-replica-identity.md): `answers/statement_of_no_rows_needs_a_replica_identity.py` and `answers/update_of_no_rows_ignores_a_replica_identity.py`.
`UPDATE ONLY root` and `WHERE n = NULL` got 55000, and `WHERE id < 50` did not.

**Cause.** The binder looked only at which columns the conditions read. It knows no parameter, and literals become parameters.

**Fix.** Each run decides with its values (`plan/unfit_partitions.rs`). It splits ORs and lists into cases, drops those that contradict themselves, and prunes by the rest.
Of 1,200 random writes to empty tables, PostgreSQL 15 refused 718, and we refuse 509 of those and no other. The rest have conditions by which PostgreSQL might prune and we can't,
such as a subquery or a join with VALUES. (NOT IN, functions of the key and the like were added later. Of 3,924 that PostgreSQL 18 refused in a harder draw, `d6ca74a0` ran 2,643, and 578 still run. None of the 1,026 others gets 55000.) They fail only at a row of the partition, so no such row is ever written.

IN and EXISTS now count as the joins that PostgreSQL makes of them, and a join with VALUES and `c = true` are understood. That leaves 274 of those 3,924. In a draw that is half subqueries, 1,189 of 3,033
still run, against 2,103 before, and none of the 1,917 others gets 55000. [The manual](../../docs/compatibility.md#partitions-without-a-replica-identity) lists the kinds. To close the gap would take PostgreSQL's planner.

Aggregates, windows, sets of functions, WITH queries, numbers of another kind and calls that are never folded came next. In a draw of 3,000 that is mostly those, PostgreSQL 18 refuses 2,676.
309 of them still run, against 1,729 in `d6ca74a0`, and none of the other 324 gets 55000. We did not turn the rule round, and refuse unless we can rule the partition out:
that fails writes which PostgreSQL runs, while this lets through only writes of no such row.

Written casts, unions, `IN (VALUES ...)`, ANY, subqueries that are not joined, other partitioned tables, the clock, and keys of several columns or of an expression came last. A new draw of 5,000 aims at just
those and at users' functions. PostgreSQL 18 refuses 4,328 of them. 1,963 ran before, and 605 do now. In three such draws, none of 2,065 that PostgreSQL runs gets 55000.

**What can't be had.** No rule of the statement and the schema gives PostgreSQL's answer. `DELETE ... WHERE n = 1`, beside a partition with `CHECK (n > 3)`, runs there,
and gets 55000 after `SET constraint_exclusion = off`. So the error is a trace of how far one planner gets. Each kind that is left could be followed with more of that planner, such as by calling users' functions
while planning, but not all of them, nor for all its versions. The count of rows is true in every case.

**Test.** `partitions_that_a_statement_does_not_rule_out_need_a_replica_identity_even_if_empty`.

**Cost.** None unless a published partition lacks an identity.
