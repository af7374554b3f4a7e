# A write that ROLLBACK TO had undone was committed

Area: large-transactions. Kind: loss. Outcome: fixed.

`large-transactions/rolled_back_write_commits.py`, `large-transactions/rolled_back_batch_commits.py`: a spilled write was locked again under
an inner savepoint, and both savepoints were rolled back. The write stayed.

**Cause.** The lock took the intent's versions back into a slot, which was listed only under the inner savepoint. The outer rollback noted
the steps as undone for the intents, and never visited the slot.

**Fix.** A rollback that reaches below the last spill visits every slot. `spill/README.md` has the argument, under "Savepoints".

**Test.** `a_rollback_undoes_a_write_that_came_back_under_a_later_savepoint` in `compute/txn/tests/spilling`, which failed before the fix.

The audit found the opposite symptom of the same cause: the undone version was merged into the intent, and pushed out the one from before the savepoint.
`a_write_that_was_undone_does_not_push_out_the_one_before_it` covers that.

With this bug put back, both the cluster test `generated_transactions` and `simulator --spills` failed (`bugs/spill-rollback-misses-
restored-write.patch`).

**Cost.** Such a rollback takes about a millisecond more.
