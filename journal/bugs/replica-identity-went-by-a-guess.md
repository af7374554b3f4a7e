# The check of replica identities guessed which partitions a write reaches

Area: statements. Kind: wrong. Outcome: fixed.

Found by tests of [the last fix](empty-partition-needs-no-replica-identity.md): `answers/statement_of_no_rows_needs_a_replica_identity.py` and `answers/update_of_no_rows_ignores_a_replica_identity.py`.
`UPDATE ONLY root` and `WHERE n = NULL` got 55000, and `WHERE id < 50` did not.

**Cause.** The binder looked only at which columns the conditions read. It knows no parameter, and literals become parameters.

**Fix.** Each run decides with its values. It splits ORs and lists into cases, drops those that contradict themselves, and prunes by the rest.
Of 1,200 random writes to empty tables, PostgreSQL 15 refused 718, and we refuse 509 of those and no other. The rest have conditions by which PostgreSQL might prune and we can't,
such as a subquery or a join with VALUES. (NOT IN, functions of the key and the like were added later. Of 3,924 that PostgreSQL 18 refused in a harder draw, `d6ca74a0` ran 2,643, and 578 still run. None of the 1,026 others gets 55000.) They fail only at a row of the partition, so no such row is ever written.

IN and EXISTS now count as the joins that PostgreSQL makes of them, and a join with VALUES and `c = true` are understood. That leaves 274 of those 3,924. In a draw that is half subqueries, 1,189 of 3,033
still run, against 2,103 before, and none of the 1,917 others gets 55000. [The manual](../../docs/compatibility.md#partitions-without-a-replica-identity) lists the kinds. To close the gap would take PostgreSQL's planner.

Aggregates, windows, sets of functions, WITH queries, numbers of another kind and calls that are never folded came next. In a draw of 3,000 that is mostly those, PostgreSQL 18 refuses 2,676.
309 of them still run, against 1,729 in `d6ca74a0`, and none of the other 324 gets 55000. We did not turn the rule round, and refuse unless we can rule the partition out:
that fails writes which PostgreSQL runs, while this lets through only writes of no such row.

Written casts, unions, `IN (VALUES ...)`, ANY, subqueries that are not joined, other partitioned tables, the clock, and keys of several columns or of an expression came last. A new draw of 5,000 aims at just
those and at users' functions. PostgreSQL 18 refuses 4,328 of them. 1,963 ran before, and 605 do now. In three such draws, none of 2,065 that PostgreSQL runs gets 55000.

**The rule was then turned round.** Those tries asked whether a partition is surely reached, and let the write through if unsure. Now a write is refused unless PostgreSQL surely rules the partition out,
and `plan/unfit_partitions/` follows its planner step by step: merged subqueries, folding, shared arms of an OR, classes of equal values, spans between bounds, and constraints.
Logic is no guide, since that planner refuses much that can match no row. Each of these was found by comparing:

- In a join, a condition that is just false empties the join and not the table, and takes the other conditions with it. So knowing more can prune less.
- A contradiction rules out a partition, but not those of a partition that is itself partitioned.
- `(a, b) IN ((1, 2), (1, 3))` becomes `a = 1 AND (b = 2 OR b = 3)`, by which no hash of both is pruned.
- Version 18 prunes by stable values at the start, but keeps the first partition if none is left.

A new generator draws writes on 15 layouts, with casts, collations, joins, subqueries and users' functions far more often than programs have them. Against PostgreSQL 18:

| Of 5,000 | Run, where it refuses | Refused, where it runs |
|---|---|---|
| Before, seed 1 | 1,431 | 5 |
| The first version of this, seed 1 | 26 | 280 |
| The second, seeds 1 to 3 | 0, 4 and 8 | 337 to 391 |
| Five more versions, with further seeds | 0 or 1 in a run: nine kinds, each then mended | 366 to 469 |
| The release, seed 1 | 0 | 432 |
| The release, eight new seeds | 0 in each | 419 to 476 |

The audit then found four kinds that the generator never draws: an upsert that only inserts, a foreign key's action that finds no child, EXPLAIN, and sessions that turn pruning or exclusion off. They are refused too.

**What is left.** The needless refusals, whose kinds [the manual](../../docs/compatibility.md#partitions-without-a-replica-identity) lists. That no write runs which PostgreSQL refuses is tested and not proved:
each round of the generator but the last found a rarer kind. It may not hold for a generic plan, which prunes less. No row is written wrongly in any case.

**Test.** `partitions_that_a_statement_does_not_rule_out_need_a_replica_identity_even_if_empty`, `upserts_actions_and_explain_need_a_replica_identity_even_if_they_change_no_such_row` and `ranges_and_hashes_are_ruled_out_no_further_than_by_postgresql`.

**Cost.** None unless a published partition lacks an identity.
