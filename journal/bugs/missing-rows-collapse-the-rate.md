# A few transfers that failed made all others queue

Area: stalls. Kind: stop. Outcome: fixed.

Found by a load that had left out a sixth of the accounts. Payday fell to a ninth of its rate. Overdrafts, duplicates, missing parents and rollbacks did the same.

**Cause.** A wrong premise made its own transfer lock all its rows, and through a shared count of misses the other clients of its thread too.

**Fix.** [A second run guesses again](../second-guesses.md), and a rollback shares its rows.

**Test.** `cluster/second_guesses.rs`, the simulator's `sql/jobs/hatches.rs`, and the benchmark `mishaps`.
