# An import deadlocked with itself on an exclusion constraint

Area: moving. Kind: stop. Outcome: fixed.

Shown by `moving/import_deadlocks_with_itself.py`.

**Cause.** Its jobs applied one batch in parallel, in no order.

**Fix.** A batch is one transaction. **That costs speed:** changes are applied over one connection, where `--jobs` (8) shared them. The first copy and the comparison are still parallel.

**Test.** In `cluster/importing.rs`: `many_changes_under_an_exclusion_constraint_do_not_deadlock`.
