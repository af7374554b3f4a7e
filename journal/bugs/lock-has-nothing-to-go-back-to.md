# A lock stayed stronger than anyone needed

Area: fast-paths. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `locks/checked_parent_stays_locked.py` and `locks/rollback_to_keeps_a_lock_on_an_incremented_row.py`.
A test of an earlier fix added `locks/delete_of_nothing_strengthens_a_lock.py`. After a statement that matched nothing, or a ROLLBACK TO, others still waited, and SKIP LOCKED passed the row.

**Cause.** A slot had one count of users and one earlier mode, both kept by hand. And a lock could go back only to a mode that had been granted by itself,
which that of an assumed check or a reservation never was.

**Fix.** Each lock comes with a `LockUse`, which has its mode and can't be copied, and only that can be given back. The lock then goes down to what the other uses and the
key's writes need. The owner makes it weaker in place. ON CONFLICT now also gives back a row that no longer conflicts after its wait.

**Test.** The scenario `together/lock-uses.txt`, which has PostgreSQL's answers.

**Cost.** A round trip to weaken the lock, where it used to stay.
