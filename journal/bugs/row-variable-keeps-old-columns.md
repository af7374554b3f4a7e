# A row variable kept the columns from before a migration

Area: schema-changes. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `schema-changes/row_variable_keeps_the_columns_from_before_a_migration.py`: behind DROP COLUMN, `a.balance` was the next
column, and a deposit of 1 turned 1000 into 201.

**Cause.** A routine kept the row types of its call's start while its queries were bound again, and fields were paired by position. Its callers had the same
fault: `SELECT (account(n)).balance` read a position of the old type from rows of the new one.

**Fix.** A frame looks its types up again with every binding after DDL (`Frame::follow_ddl`). A table's row type now knows each field's column, and
`Value::reshape` pairs by that wherever two moments meet: a variable that is used whole, an array, an argument, a result, a loop that commits.

The first plan was for a statement to lock each table whose row type it uses. That would have refused a function that returns `SETOF report` and truncates
`report`, and would not have helped a procedure that commits. Fitting every variable as soon as DDL came would have lost `a.old_fee` after the
routine's own DROP COLUMN, which works in PostgreSQL.

**Tests.** The two scenarios `rows-across-migrations.txt`, and `migrations::a_set_of_rows_has_the_columns_that_its_caller_was_planned_for`. They fail on `69d893fa`.
In the one under `unlike/`, PostgreSQL 18 itself gives a loop's variable the wrong column, or 42804.

**Cost.** A call of a function that takes or returns a table's rows compares their types. Triggers and other functions don't.
