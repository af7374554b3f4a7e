# A volatile WHERE ran for many rows before the first was written

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/rows_read_ahead_of_writes.py`. Limits were passed and accounts overdrawn, and RETURNING's
`currval` gave the batch's last value.

Locks and inserts read ahead whatever their input held. `plan/effects.rs` now decides for both. A lock takes
many rows only if its input calls nothing that has effects: a volatile function, a sequence, a setting or an
advisory lock. An INSERT makes rows ahead only if the statement's sole effects are the draws that make them,
and its table has no trigger and no check with effects.

Test: `crates/sql/pgwire/tests/scenarios/alone/order-of-effects.txt`. It was played against `01ec486`, and
failed there. Cost: such statements take a round trip for each row. Declare a function STABLE if it is.
