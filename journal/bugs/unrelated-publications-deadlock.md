# Loads and publications of unrelated tables deadlocked

Area: moving. Kind: promise. Outcome: fixed.

Found by the test of the first fixes of the feed (`feed/unrelated_publications_deadlock.py`). Two transactions each loaded a table and then published it. One got 40P01.

**Cause.** Publishing closed a lock that every private load of the database held, since the feed could not show such a load.

**Fix.** A load records its rows wherever it stores them, so the lock is gone.

**Test.** `loads_and_publications_of_other_tables_do_not_wait_for_each_other` in `cluster/feed/losses.rs`.

**Cost.** That of [recording events](../recorded-events.md).
