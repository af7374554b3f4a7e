# Ninety unusual valid statements fail with an error other than 0A000

Area: statements. Kind: promise. Outcome: left.

`scripts/replay-regression` lists them as ErrorForSuccess. They have some forty causes, each rare. The commonest are
documented limits: the labels between two of an enum, the size of an index key, CREATE VIEW without the privilege to
read its table, and `1 / 0` in a statement that is only prepared. Each is a clear error, and nothing is lost.

There were 105. A setting that can be on or off now takes `0` and `1`, and a box needs no comma. `last(f)` for
`f.last`, a cast of a child's row to its parent's type, and `tsvector_update_trigger` are now refused with 0A000.

Outside those tests: ON CONFLICT DO NOTHING gets 55000 on a table with a deferrable UNIQUE, even where PostgreSQL
would have met another conflict first. DROP TRIGGER and DETACH PARTITION get 55006 while a deferred trigger is
pending.

`tests/known-issues/statements/valid_statement_gets_another_error.py` shows three.
