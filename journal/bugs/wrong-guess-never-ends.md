# A wrong guess led a routine into a loop that never ended

Area: fast-paths. Kind: stop. Outcome: fixed.

Shown by `fast-paths/wrong_guess_never_ends.py`.

**Cause.** Assumptions were verified only by a read, an answer or the commit. The same held for an insert that was assumed, for a provisional
row, and for a rehearsal whose loop makes requests and so never uses up a time slice.

**Fix.** `Transaction::breathe` verifies a transaction that has worked on a guess for a quarter of a second (`unverified.rs`).

**Test.** `alone/wrong-guesses.txt`, which PostgreSQL plays too, and which failed before.

**Cost.** A long transaction that only inserts now locks its keys four times a second, and not just with its commit.
