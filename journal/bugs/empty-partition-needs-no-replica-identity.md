# An UPDATE passed over an empty partition that lacked a replica identity

Area: moving. Kind: wrong. Outcome: fixed.

Found by `scripts/replay-regression`, in five statements of `publication.sql`. An UPDATE of a partitioned table succeeded where PostgreSQL refuses it, and one with `WHERE false` was refused only here. No row was written wrongly.

**Cause.** The statement was refused at its start only if every partition lacked an identity. PostgreSQL asks each partition that it has not pruned.

**Fix.** `bind/replica_identity.rs` asks each partition unless the conditions could rule it out: by a partition key, a CHECK or a constant. To ask those that our own pruning leaves would refuse
statements that PostgreSQL runs, since it prunes by more kinds of condition. So with a condition on the key, an unfit partition beside fit ones is still refused only at its first row.

**Test.** `partitions_that_a_statement_does_not_rule_out_need_a_replica_identity_even_if_empty` in `cluster/feed/losses.rs`.

**Cost.** A statement that happened to match no row of the unfit partition now fails, as in PostgreSQL.
