# A large transaction's locks hold up sharers and duplicate inserts

Area: large-transactions. Kind: wrong. Outcome: left.

The documents described both, but no test showed them. Once a transaction has spilled, it keeps its locks as intents. An intent has
room for one holder, so FOR SHARE is taken as an update's lock (`spill/locking.rs`), and another sharer waits, or skips the row.
And an INSERT that meets an intent waits for its writer, even if that has only locked the row. PostgreSQL does neither.

The first needs a new stored form, and both need changes to locking, which are too large to make without the simulator's long runs.

`tests/known-issues/large-transactions/spilled_share_lock_is_exclusive.py` and `insert_waits_for_a_spilled_lock.py` show them. Both pass on PostgreSQL.
