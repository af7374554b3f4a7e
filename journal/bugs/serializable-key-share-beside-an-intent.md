# SERIALIZABLE missed a large commit to a row that it had read FOR KEY SHARE

Area: large-transactions. Kind: wrong. Outcome: fixed.

Newly found, by reading. A large commit writes nothing at its rows, so a reader of an intent's base adds the outcome's key to its reads. A
lock that was granted beside an open intent did not.

**Fix.** Both go through `Transaction::note_uncommitted`.

**Test.** `a_serializable_lock_beside_a_large_writer_counts_as_a_read_of_its_outcome` in `compute/txn/tests/spilling`, which failed before
the fix.
