# ON CONFLICT DO UPDATE moved a row to another partition

Area: statements. Kind: wrong. Outcome: fixed.

Listed without a script. Reproduced. PostgreSQL answers 0A000, and so does `move_row` now.

Test: `crates/sql/pgwire/tests/scenarios/alone/trigger-queue.txt`. It was played against `01ec486`, and failed
there.
