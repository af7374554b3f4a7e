# Checks that waited for their turn filled a node's memory

Area: statements. Kind: stop. Outcome: fixed.

Found by a test of [the fix](early-check-let-a-cascade-take-new-rows.md): `large-statements/large_upsert_keeps_all_its_checks_in_memory.py`.
An upsert or MERGE that inserted 900,000 rows with four foreign keys got 53200 on a node of 450 MiB.

**Cause.** A statement that could take a parent away makes no check early, and all its checks stayed in memory. So did those of a statement whose early check had failed.

**Fix.** They go to a temporary file, 4,096 at a time (`write/checks.rs`). Checking early until the first parent goes would be wrong, since the last row may take the first one's parent.
Dropping repeats would not help with many parents.

**Test.** `checks_of_foreign_keys_that_must_wait_for_their_turn_do_not_fill_memory` in `cluster/shortages.rs`.

**Cost.** They count against the node's limit on temporary files. Actions and deferred checks still stay in memory.
