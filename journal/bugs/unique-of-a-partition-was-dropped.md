# A partition's own UNIQUE was silently not made

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/unique_of_partition_dropped.py`. `repeats_key` folded it into any unique index over the
same columns, even an inherited partial one. It now folds only into a key of the same statement that is just
like it.

Test: `crates/sql/pgwire/tests/scenarios/alone/constraints-after-ddl.txt`. It was played against `01ec486`,
and failed there.
