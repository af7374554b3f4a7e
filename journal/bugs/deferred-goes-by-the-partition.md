# `increments = deferred` went by the partition, and not by the named table

Area: fast-paths. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `locks/deferred_goes_by_the_partition_and_not_the_named_table.py`.

**Cause.** An increment of a partitioned table was planned as one of its partition. And the transaction remembered a declaration by the tree, for all later statements.

**Fix.** The plan has the named table's declaration, and passes it with each increment.

Its test then hung once, beside other scripts' DDL. If *any* definition had changed since the plan was made, the increment took an ordinary lock. Now only a change of the
partition, its ancestors or a default partition's siblings does that.

**Test.** The scenario `unlike/declared-increments-of-partitions.txt`. **Cost.** None.
