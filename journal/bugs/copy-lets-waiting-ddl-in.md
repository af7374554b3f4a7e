# A COPY failed with 40001 if DDL was waiting for it

Area: large-transactions. Kind: promise. Outcome: fixed.

The cross of large statements found it, in `copy / its own parent` with any DDL. A COPY with a duplicate or an orphan got 40001 too, in place of its own error.

**Cause.** A COPY that is all of its transaction first tries to commit without locks. If that was refused, or its table refers to itself, it began a new transaction, and the DDL came between.

**Fix.** That commit is tentative, so the transaction keeps its table locks and goes on. Only a recovery still needs a new one.

**Test.** `ddl_that_waits_for_a_copy_does_not_fail_it` in the cluster tests.

**Cost.** None.
