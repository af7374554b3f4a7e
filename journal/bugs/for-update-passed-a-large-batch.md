# FOR UPDATE passed a large batch's foreign key locks

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-statements/for_update_passes_a_large_batch.py`, from the review of `69d893fa`: beside an open batch with 200,000 parents, a clerk's FOR UPDATE did not wait,
and a closed account got a posting.

**Cause.** Past 32 MiB, a transaction traded its `KeyShare` locks for a table lock that deleters enter. FOR UPDATE did not enter it.

**Fix.** Past that size they are spilled as intents, like all other locks. They were kept out of intents when every writer of a row had to carry those along,
which is no longer so. An owner no longer takes a later write for a sign that such an intent is dead.

Having FOR UPDATE enter the table lock was the obvious cure. But that lock can't tell which rows are held. Every payment that locks its account would have waited
for the batch, as every deleter already did, and SKIP LOCKED would have had no right answer.

**Test.** `a_batch_locks_just_its_parents_however_many_they_are` in the cluster tests' `thresholds.rs`, which failed before the fix. Once, with a
build that spills every key share: 40 seeds of `simulator --spills`, the scenarios, and 56 batches beside 14,000 payments, 1,100 deleters and two kills. None lost a lock.

**Cost.** Such a batch logs an intent for each parent. The parents' pages are written, and have no read copies until it ends.
