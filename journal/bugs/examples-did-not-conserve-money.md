# The examples destroyed money on a transfer to oneself, and made a cent from 0.005

Area: statements. Kind: promise. Outcome: fixed.

Shown by `statements/example_loses_money.py`. One UPDATE meets an account once, and `numeric(14, 2)` rounded
the amount and the two balances each its own way. NaN passed every check too, and would have replaced both
balances. The table of transfers, which every example writes in the same transaction, now refuses all three.
The pgx example also stopped silently at a line that it could not read.

Test: `cluster/clients.rs` gives each of the five programs those inputs.
