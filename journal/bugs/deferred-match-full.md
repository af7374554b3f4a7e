# A deferred MATCH FULL was checked at once

Area: statements. Kind: wrong. Outcome: fixed.

Listed without a script. Reproduced: a row with a half-null key failed at its INSERT, though the transaction
would have mended it. It is now an obligation like any other, which holds if no such row is left.

Test: `crates/sql/pgwire/tests/scenarios/alone/trigger-queue.txt`. It was played against `01ec486`, and failed
there.
