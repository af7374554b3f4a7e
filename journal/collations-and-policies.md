# Collations are sort keys, and policies are filters

Both features could have reached into storage and the executor. Both stay in the binder and the
planner, so a statement that uses neither runs as it did. The alternatives were not built.

## ICU collations

Django can't create its test tables without `"sv-x-icu"`.

- **Index keys made from ICU's sort keys** would let an index serve ORDER BY. But keys change with
  Unicode's data, so an upgrade of a library would corrupt indexes, as it does in PostgreSQL. Nodes
  of two versions share the same pages here.
- **A collation inside each text value** would slow every comparison.
- **Chosen: bytes on disk, and sort keys only where order matters.** These collations are
  deterministic, so equality, hashing and UNIQUE are those of bytes. The binder derives a collation
  as PostgreSQL does, and wraps the operands of `<`, ORDER BY, `min` and the like in a function.

The planner then sees an expression that no index has, so it can't use an index wrongly. The price
is that it can't use one at all for a range of such a column.

## Row-level security

A policy is a filter, but the order of filters matters: `WHERE 1 / (salary - 5000) = 0` must not fail
on a hidden row. Hiding the table behind a subquery that nothing is pushed into would be safe, and
would make `WHERE id = 7` scan the table. So the binder puts a `Barrier` above the policy, and the
planner lets through only plain comparisons, which is all that an index needs.

Whether an UPDATE is also subject to the policies for SELECT depends on whether it reads a column,
which is known only once it is bound. So its scan is guarded last.
