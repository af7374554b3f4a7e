# A large transaction loses a write that it made before a savepoint

Area: large-transactions. Kind: loss. Outcome: fixed.

Newly found, by `scripts/audit-bank`. With `transaction_memory = '64kB'`, a transaction adds 5 to each of 1,500 wide rows. In an EXCEPTION block it sets one
of the last rows, in an inner block it updates them all, and both blocks are rolled back. Then it takes 4 from each row and commits. That row ended at -4, not 1.

Without the last update the row keeps the write that was rolled back, as in `large-transactions/rolled_back_write_commits.py`, so the cause is taken to be the same. With
SAVEPOINT in place of the blocks, the last update hid it. It showed every time on `01ec486`, and not once after "Give a spilled row one meaning for every reader, lock and
savepoint". The audit's `large` workload makes such transactions.
