# A DELETE leaves an index entry behind if an IMMUTABLE function has changed its answer

Area: statements. Kind: wrong. Outcome: left.

Newly found, beside PostgreSQL. DELETE and UPDATE find a row's old entries by computing the index's expressions again. If a
function says IMMUTABLE but depends on the time zone, or was replaced, they compute another key. The row's entry stays: a scan of
the index alone still returns the row, and its key gets 23505. PostgreSQL too answers wrongly from such an index, but never
returns a deleted row. A wrong guess: that another row's entry in a unique index would go instead. It stayed when that was tried.

For the same reason a DELETE runs the owner's index functions with the caller's rights, as it would the owner's triggers, and
it needs EXECUTE on them, as does an UPDATE that changes no indexed column.

A fix would keep the computed keys with the row, which changes the stored form.

`tests/known-issues/statements/index_of_a_function_that_is_not_immutable.py` shows it.
