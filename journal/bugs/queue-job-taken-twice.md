# SKIP LOCKED gave one job to several workers

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-transactions/queue_job_taken_twice.py`: jobs that a large transaction had enqueued were taken again after they were done.

**Cause.** The scan of a queue relies on holding the index entry. `View::lock_first` returned an entry that was an intent without its lock.

**Fix.** Such an entry is locked the ordinary way, and returned only if that succeeds and it is still there. The scan's filter is still not
checked again: the entry's lock is what makes it hold.

**Test.** `the_head_of_a_queue_is_locked_also_if_it_is_an_intent` in `compute/txn/tests/spilling`, which failed before the fix.
