# An unused aggregate's volatile argument never ran

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/unused_aggregate_skips_effects.py`. `prune` dropped every aggregate that nothing read. It
now keeps one whose arguments, filter or order are volatile, as it did for plain columns. Window functions
were never dropped.

Test: `crates/sql/pgwire/tests/scenarios/alone/order-of-effects.txt`. It was played against `01ec486`, and
failed there.
