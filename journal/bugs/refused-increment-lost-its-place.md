# A refused increment lost its place

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found it. A debit that had waited first, and no longer fitted, ran after a credit that had waited behind it.

**Cause.** The owner refused it and served the next waiter in the same pass. The statement's ordinary lock then joined the end of the queue.

**Fix.** The owner grants it an ordinary lock in its place (`Outcome::RefusedInPlace`). The statement goes on with that, or runs again with it. That holds once the wait has been reported, and while fewer than twelve wait.

**Test.** `lazy_turns::an_increment_that_no_longer_fits_keeps_its_place`.

**Cost.** Such a statement holds the row until its transaction ends, even if it then matches nothing, as in PostgreSQL.
