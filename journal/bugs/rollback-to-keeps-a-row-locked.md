# ROLLBACK TO kept a row locked

Area: snapshots. Kind: promise. Outcome: fixed.

Shown by `snapshots/rollback_to_keeps_row_lock.py`. A rollback frees the keys that were first asked for after its savepoint. A request that
had been skipped counted as the first, and no longer does. A reservation on a row that was already required was not noted as a stronger
lock, and now is. A sibling: a foreign key's check that was only assumed before the savepoint was merged into a later lock, which left
nothing to go back to.

Test: `together/locks-given-back.txt`.
