# A slow batch overwrote later entries of an index

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-transactions/spilled_batch_corrupts_index.py`: after a short stall of the stores, a committed index lacked most of its rows.

**Cause.** A batch wrote its blind entries only after its locker's commit, so a later batch could get there first, and the earlier one then
merged by its old list of savepoints. And ROLLBACK TO gave up a row while its entries were in flight, so they could land on the next
writer's.

**Fix.** Blind writes land in the order of their batches, and ROLLBACK TO lets all land first. A batch that finds another writer's intent
makes sure that its own transaction still has its locks. It does not wait for that writer, which may be open for long and have only undone
writes there: PostgreSQL would not wait either.

**Tests.** `a_batch_does_not_overtake_an_earlier_one` and `a_rollback_keeps_a_row_until_its_entries_have_landed` in
`compute/txn/tests/spilling`. Both failed before the fix.

With this bug put back, both the cluster test `generated_transactions` and `simulator --spills` failed (`bugs/spill-batch-overtakes.patch`).
At first neither did: they needed rows that were locked before the first spill.

**Cost.** ROLLBACK TO in a large transaction may wait for a few commits, and only termination interrupts that.
