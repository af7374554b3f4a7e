# A foreign key acted before the triggers of a row that moved to another partition

Area: statements. Kind: wrong. Outcome: fixed.

Newly found. A key that refers to the partitioned table takes a move for an update, and its action or check was queued with
the deletion. PostgreSQL queues it after the AFTER DELETE and AFTER INSERT triggers. So a trigger saw children that had
already followed, and could not take away one that forbade the move. A sibling: if a BEFORE INSERT trigger changed the key,
the children were sent to the key from before that. `move_row` now notes these keys last, with the row as it was stored.

Test: `crates/sql/pgwire/tests/scenarios/alone/move-and-foreign-keys.txt`, which failed without the fix.
