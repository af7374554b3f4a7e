# A generated column or a partition key of the last release keeps its old answer

Area: statements. Kind: wrong. Outcome: left.

A sibling of [the old indexes](old-index-no-longer-matches.md). Under COLLATE "C", `01ec486` took `'Müller' ~ '^\w+$'` for true, and now it is
false, as in PostgreSQL. After an upgrade a stored generated column still says true, and the row is still in the partition for true.
`tidepool check` finds no problem. Queries of the parent, with or without a condition on the key's expression, found the row,
but a query of the right partition misses it, and dropping the wrong one takes it along.

`UPDATE ... SET name = name` computes the column again and moves the row, and `docs/operations.md` says so. It was left because an
upgrade should not change a user's rows unasked, and the check would have to compute every such expression for every row.

`tests/known-issues/statements/old_rows_keep_old_answers.py` shows both, on an archive that `01ec486` wrote.
