# After a change of columns, a row that a definition casts to the table had other fields

Area: names. Kind: wrong. Outcome: refused.

Newly found. After ADD COLUMN, a view with `(ROW(1, 2)::rates).rate` failed. After a DROP COLUMN as well, it gave 1 for 2.

**Cause.** Such a cast names no column, so the text seemed to mean the same.

**Fix.** The table's width is part of the text's meaning. No respelling keeps that, so ADD and DROP COLUMN are refused with 0A000 until the
definition is dropped. PostgreSQL allows them.

**Test.** `cluster/meanings.rs::a_row_that_is_cast_by_position_keeps_its_columns`.
