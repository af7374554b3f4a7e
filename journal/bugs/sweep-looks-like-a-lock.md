# NOWAIT failed and SKIP LOCKED omitted rows that only a sweep held

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-transactions/sweep_looks_like_a_lock.py`: one client, just after its own large commit.

**Cause.** The sweep took ordinary locks.

**Fix.** Its locks are marked as a sweep's. The page's owner holds back a lock that would not wait, or a taker, until the sweep is done with
the row. That wait is not shown to the deadlock detector, so a sweep must never wait while it holds a row. A locker that sweeps for the sake
of marks did; it now waits for one row at most, holding none.

**Tests.** `compute/node/tests/scenarios/sweeps.rs`. They use the new kind of lock, so they can't run on the old code. The script failed
there, and both scenarios fail if the owner takes a sweep's lock for an ordinary one.

**Cost.** NOWAIT may wait for one commit.
