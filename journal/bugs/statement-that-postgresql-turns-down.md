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
| A generated column set to DEFAULT through a view | It was exempt from the view's own default. | 428C9, also for an identity, and for a domain's default in an INSERT. |
| A row that a trigger or a function returns, which was rounded to its columns | Only types were compared, and NEW converted whatever it was given. | Modifiers count: 42804. NEW becomes a plain record when it takes an unlike row. |
| `r.a` and `r.*` where `r` is a record too | The record counted only if it had the field. Under `use_variable`, `r.*` even read the table. | It hides the table. |
| A record's field that changes its type | The fragment was bound again. | Each session keeps the first types (`routine/field_types.rs`), and a read of another fails: 42804. |
| Orphans of SET DEFAULT that the action's trigger mends | The check joined the queue. | It is made within the action: 23503. |
| A trigger's update of a child whose check is still to come | An update that kept the key checked nothing. | A row that the transaction wrote is checked again, in triggers and under NOT VALID. |
| `ON CONFLICT (k) WHERE f` without SELECT on `f` | Only the index's columns counted. | 42501. |
| SELECT INTO under EXECUTE, which made a table and left the variable alone | Nothing asked. | 0A000. |

PostgreSQL checks a row's last version, and here a check is of a key's value. So one queue alone would have refused an insert, a trigger that mends it, and an update of that row,
which PostgreSQL accepts. An update or a deletion of a child therefore postpones the equal checks before it, also those of other rows with that key.

Of 2,000 random mixes of triggers and keys, 30 ran that PostgreSQL 18 refused, and now none does. Three get a needless 23503, as they did before.

**What is left.** A write of no rows may pass [a partition without a replica identity](replica-identity-went-by-a-guess.md).
Three small differences are chosen, and are in [the manual](../../docs/compatibility.md):

- Fields' types are forgotten at any DDL. PostgreSQL plans again on many occasions, such as a CREATE OR REPLACE that changes nothing, and to miss one would fail a program that works there.
- Outside triggers, an update that keeps a valid key checks nothing. To check would cost each second update of a row a lock on its parent.
- PostgreSQL takes a column's modifier from the plan, so `CASE WHEN true THEN n END` keeps it there. That was the one needless 42804 among 48 shapes of query.

**Cost.** A program that relied on one of these now gets PostgreSQL's error. Reading a record's field takes one more lookup in a hash table, and a trigger's update of a row that its transaction wrote locks that row's parents.

**Tests.** In `pgwire/tests/scenarios`: `alone/ddl-before-deferred-checks.txt`, `alone/rows-of-expressions.txt`, `alone/generated-columns-of-views.txt`, `alone/returned-rows-are-not-fitted.txt`, `alone/records-named-like-tables.txt`, `alone/keys-mended-too-late.txt`, `undisturbed/types-of-fields.txt`, `alone/order-of-deferred-work.txt`, `alone/written-twice-or-named-twice.txt` and `two-phase/locked-temporary-table.txt`.
