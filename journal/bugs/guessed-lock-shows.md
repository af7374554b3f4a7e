# NOWAIT and a try of an advisory lock were refused for a lock that was only a guess

Area: locks. Kind: wrong. Outcome: fixed.

A tester held a mutex, and got 55P03 at a row that only its holder could have. Another's `pg_try_advisory_xact_lock` was false for a key that a waiting list had never reached.

**Cause.** A request asks for all its locks at once, and gives back those behind a busy one a round trip later. A probe asked such a holder only whether it had ended. A list of advisory locks gave them back with a second request.

**Fix.** A transaction answers no probe while a wave of its locks is unsettled. A probe asks one holder in its way, and if that one goes, the next. If it finds the key free, the lock is tried again, 32 times at most.
The head of a queue likewise asks again if it would pass a row only for holders that have come meanwhile.
A list of advisory locks takes all or none with each request, and halves it after a refusal.

**Left.** Neither yields: after 32 rounds in a row with a new guess in the way, the row counts as busy.
And a statement that locks many rows ahead by `lock_in_turn` or `lock_free` still gives back with a second request, which a probe can't foresee.

**Test.** The scenarios in `guessed_locks.rs`.

**Cost.** A list of advisory locks with a busy key takes up to nine more round trips for each 512.
