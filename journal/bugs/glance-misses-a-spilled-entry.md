# A large transaction missed its own row by a unique key

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-transactions/large_transaction_misses_own_row.py`: `UPDATE ... WHERE iban = 'DE01'` found no row, after the transaction had moved
that value.

**Cause.** `Transaction::glance` took "no slot" for "not written", and returned the committed entry.

**Fix.** It declines in any tree that the transaction has spilled to, and the statement takes the ordinary path.

**Tests.** `a_glance_says_nothing_of_a_key_that_may_have_been_spilled` in `compute/txn/tests/spilling`, which failed before the fix, and
`scenarios/racing/spilled-keys.txt`.

**Cost.** Such a statement takes a snapshot and waits for the batches in flight.
