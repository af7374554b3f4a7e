# After ALTER TYPE a partial index depended on each writer's time zone

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/retyped_partial_index.py`. Duplicates were committed. `retype_indexes` compiled an
index's expressions again, but not its predicate. It now does, and fails with 42P17 as PostgreSQL does. An
index that `01ec486` has left so must be dropped and made again.

Test: `crates/sql/pgwire/tests/scenarios/alone/constraints-after-ddl.txt`. It was played against `01ec486`,
and failed there.
