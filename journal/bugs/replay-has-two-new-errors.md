# Two statements of PostgreSQL's regression tests seemed to have stopped working

Area: statements. Kind: promise. Outcome: no bug.

Newly found, by `scripts/replay-regression`. Each was run on this build and on 01ec486. Neither is a regression.

- `generated:255` adds a `regclass` column that is generated from `tableoid`, and gets 42P17, since every cast to an object's name counts as stable.
  It did before too, on a table of its own. In the replay an earlier CREATE TABLE failed then, which now succeeds. It is one of the valid statements that
  get another error, which the README's known issues have.
- `updatable_views:1501` gets 42804 because an earlier ADD COLUMN is now refused with 0A000. A view there holds a literal of the table's row type, and after
  that change it used to fail with 22P02 whenever it was read. On a table that has the column, the statement succeeds.
