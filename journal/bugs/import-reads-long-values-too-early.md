# An import lost rows with long values, or kept an old value

Area: moving. Kind: loss. Outcome: fixed.

Shown by `moving/import_reads_long_values_too_early.py`.

**Cause.** The log leaves out a long value that an update did not change, and the import read it from the source. PostgreSQL sends a commit before it shows it, so the read could miss the row or find the old value.

**Fix.** The value comes from the batch, or from the target's row under the key that it had before the batch. That needs the target to be exact, so a batch is now one transaction. Before the first comparison, the whole row is read from the snapshot that it is made at.

**Test.** In `cluster/importing.rs`: `long_values_are_right_while_the_source_waits_for_a_standby`.
