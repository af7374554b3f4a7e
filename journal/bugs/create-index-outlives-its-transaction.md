# A plain CREATE INDEX outlived its rollback, and could not be stopped

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/create_index_outlives_its_transaction.py`.

**Cause.** Outside a block, a plain CREATE INDEX of over 10,000 rows was built as CONCURRENTLY is, in commits of its own. A pipeline's
first statement counted as outside a block. After a failure the half-built index had to be dropped, which waited for every reader, and
could not be done at all by a node without a lease.

**Fix.** Only CONCURRENTLY commits in steps. A plain build is always part of its transaction, as it was already inside a block.

**Tests.** `a_plain_index_build_is_part_of_its_transaction` and `a_plain_index_build_leaves_nothing_if_its_node_dies_and_outlives_another` in
`cluster/shortcuts.rs`; both failed before. Two tests in `cluster/schema.rs` reached the online build through a plain CREATE INDEX. They now say CONCURRENTLY, so
that they still test it.

**Wrong guess.** At first the build closed the whole table, and so kept readers waiting too. Now, where it used to be online, it waits out the
table's present users and then closes only the writers' lock (`a_plain_index_build_lets_readers_on`). Closing the table just to publish would
deadlock with the writers that wait.

**Cost.** Writers wait for a plain CREATE INDEX, as in PostgreSQL. A REPEATABLE READ transaction that starts during the build and reads the
table after it gets 40001. Before, the build waited for it if it had read the table already.
