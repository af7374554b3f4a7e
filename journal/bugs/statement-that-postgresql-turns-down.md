# A few statements that PostgreSQL turns down were run

Area: statements. Kind: promise. Outcome: fixed.

Found by comparing probes, and some 650 random schemas with keys, triggers and partitions under random writes and DDL:
`statements/statement_that_postgresql_turns_down.py`. In each the statement did what it said, and no constraint was left broken.
They were left at first, because each fix only turns away a statement that works.

| What ran | Cause | Fix |
|---|---|---|
| A deferred key that a later trigger mends | Keys were checked after all triggers. | [One queue](set-constraints-reorders-deferred-work.md): 23503. |
| TRUNCATE while a check is pending | Only triggers counted. | A check counts for the table whose write asked for it: 55006. |
| A trigger or function that updates its statement's row to the same values | Values were compared. | The step of the row's last write is: 27000. |
| A variable named like a column of `ON CONFLICT (...)` | Variables were not looked at. | 42702. |
| PREPARE TRANSACTION after LOCK of a temporary table | That lock was never taken. | It is: 0A000. |
| ALTER TABLE or CREATE INDEX while a check is pending | Only triggers counted, and only for the first. | As for TRUNCATE. |
| SELECT INTO under EXECUTE, which made a table and left the variable alone | Nothing asked. | 0A000. |

PostgreSQL checks a row's last version, and here a check is of a key's value. So one queue alone would have refused an insert, a trigger that mends it, and an update of that row,
which PostgreSQL accepts. An update or a deletion of a child therefore postpones the equal checks before it, also those of other rows with that key.

**What is left.** The orphans of SET DEFAULT are checked after the action's own triggers. A write of no rows may pass [a partition without a replica identity](replica-identity-went-by-a-guess.md).
A row that a trigger returns is fitted to the columns' modifiers. In PL/pgSQL a record does not hide a table's column, and its field may change its type.
A generated column may be set to DEFAULT through a view.

**Cost.** A program that relied on one of these now gets PostgreSQL's error.

**Tests.** In `pgwire/tests/scenarios`: `alone/ddl-before-deferred-checks.txt`, `alone/rows-of-expressions.txt`, `alone/order-of-deferred-work.txt`, `alone/written-twice-or-named-twice.txt` and `two-phase/locked-temporary-table.txt`.
