# SKIP LOCKED with no LIMIT returned rows that were added after it began

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found, as a sibling of `skip_locked_leaks_into_older_snapshot`. `INSERT ... SELECT ... FOR UPDATE SKIP LOCKED` waited at its first row, and then went on into rows
that had come meanwhile. With a busy producer it need not have ended.

**Cause.** The head of a queue is taken with no snapshot.

**Fix.** Only a lock with a LIMIT of its own takes that shortcut.

**Test.** The end of `together/reads-after-waits.txt`.
