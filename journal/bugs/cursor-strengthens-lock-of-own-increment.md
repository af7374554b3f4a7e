# A locking cursor made the lock of a row stronger that it passed over

Area: locks. Kind: promise. Outcome: fixed.

Found by the random interleavings. A transaction opened a cursor FOR UPDATE, and then added to a row that the cursor had yet to reach. The cursor passed over that row, as in PostgreSQL,
but left it locked FOR UPDATE. Others' foreign keys then waited for it.

**Cause.** The test for a row that has been written since the view began needs the row's lock, which an increment lacks. So the cursor locked the row first, in its own mode.

**Fix.** It locks such a row only as the increment would have (`txn/src/transaction/view.rs`).

**Test.** `pgwire/tests/scenarios/together/cursor-passes-own-increment.txt`.
