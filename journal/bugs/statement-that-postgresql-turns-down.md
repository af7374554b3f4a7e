# A few statements that PostgreSQL turns down are run

Area: statements. Kind: promise. Outcome: left.

Found by comparing probes, and some 650 random schemas with keys, triggers and partitions under random writes and DDL.
In each the statement does what it says, and no constraint is left broken.

Deferred keys are checked after all deferred triggers, and the orphans of SET DEFAULT after the action's own triggers,
where PostgreSQL has one queue. TRUNCATE, CREATE INDEX and most of ALTER TABLE go on while a key's check is pending,
and it is made at the commit. A trigger that updates its own row to the same values gets no 27000, and a row that it
returns is fitted to the columns' modifiers. In PL/pgSQL a variable does not make a column of `ON CONFLICT (...)`
ambiguous, nor a record hide a table's column; a record's field may change its type; and EXECUTE runs SELECT INTO.
A generated column may be set to DEFAULT through a view.

They were left because each fix would only turn away a statement that works, and the first needs one queue for both
kinds.

`tests/known-issues/statements/statement_that_postgresql_turns_down.py` shows four.
