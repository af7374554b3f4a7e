# Some oddities of PostgreSQL give another answer here

Area: statements. Kind: wrong. Outcome: fixed.

PL/pgSQL runs an expression with a subquery as a statement, which sets ROW_COUNT to 1. Here ROW_COUNT stays that of
the last real statement. PostgreSQL computes a select list before FOR UPDATE locks, and then passes over a row that
the list has updated. Here the lock comes first. And PostgreSQL reads `'3'` as seconds before it fits it to a variable
of type `interval day`. Here it is three days, as in a cast.

Those three were left at first, and [now give PostgreSQL's answers](listed-differences-were-wrong-answers.md).

One was ours. A date or time in PL/pgSQL kept the connection's first reading when its statement's table was altered, where PostgreSQL reads it
again, and so did one in a prepared statement. That came with [the fix of such literals](prepared-literal-follows-the-zone.md).

**Fix.** A first reading is kept with a digest of the definitions that its statement uses, through views too (`session/src/definitions.rs`), and is dropped when they differ.
The catalog's stamp alone would drop it at anyone's DDL. DDL that changes nothing keeps it.

**Cost.** Only for statements with such a literal: one digest after each change of the catalog.

**Test.** The end of `crates/sql/pgwire/tests/scenarios/undisturbed/time-literals.txt`.

Smaller differences remain: a parameter
first used in a window's definition or as a RANGE offset may get a wider type; MERGE says 21000 where a function has
changed its row, for 27000; an `xml` default keeps its declaration when its column becomes a `name`; a CHECK lacks the
casts that an earlier ALTER TYPE would have left in it; a sequence drawn from after SET UNLOGGED does not go back at a
rollback; and the array of a table's row type is `_record` as a `regtype`.
