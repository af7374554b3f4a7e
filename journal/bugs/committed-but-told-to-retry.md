# A CALL that had committed was told to retry

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/committed_but_told_to_retry.py`. After a routine's COMMIT the next transaction began at once. If the node had lost its
lease meanwhile, that 57P03 was all that the client heard. A routine that ends in COMMIT now begins no other transaction. And once a routine
has committed a change, an error that would say "nothing has committed" (40001, 40P01, 53100, 57014, 57P03) reaches the client as 08007,
with the cause in its detail (`Block::qualify`). An EXCEPTION block still sees the cause itself.

Tests: `unlike/overtaken-snapshots.txt` and `cluster/snapshots.rs::a_procedure_whose_commit_outlasts_the_lease_is_not_told_to_retry`.
