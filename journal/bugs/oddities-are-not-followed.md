# Some oddities of PostgreSQL give another answer here

Area: statements. Kind: wrong. Outcome: left.

PL/pgSQL runs an expression with a subquery as a statement, which sets ROW_COUNT to 1. Here ROW_COUNT stays that of
the last real statement. PostgreSQL computes a select list before FOR UPDATE locks, and then passes over a row that
the list has updated. Here the lock comes first. And PostgreSQL reads `'3'` as seconds before it fits it to a variable
of type `interval day`. Here it is three days, as in a cast.

They were left because a program that meets one is wrong on PostgreSQL, and would only become wrong here too.

A date or time in PL/pgSQL also keeps the connection's first reading when its statement's table is altered or its function is
replaced by the same, where PostgreSQL happens to read it again. That came with [the fix of such literals](prepared-literal-follows-the-zone.md).

`tests/known-issues/statements/oddities_are_not_followed.py` shows these. Smaller ones, which it does not: a parameter
first used in a window's definition or as a RANGE offset may get a wider type; MERGE says 21000 where a function has
changed its row, for 27000; an `xml` default keeps its declaration when its column becomes a `name`; a CHECK lacks the
casts that an earlier ALTER TYPE would have left in it; a sequence drawn from after SET UNLOGGED does not go back at a
rollback; and the array of a table's row type is `_record` as a `regtype`.
