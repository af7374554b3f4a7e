# A plan that could not be sent to workers failed its statement

Area: bulk. Kind: promise. Outcome: fixed.

`large-statements/plan_that_cannot_be_sent_fails_the_statement.py`, from the review of `69d893fa`: with `DEFAULT pg_current_xact_id()`, a large COPY, index build,
rewrite or check got XX000.

**Cause.** Each of five callers encoded its own brief, and three passed the error on.

**Fix.** `Team::hire` encodes the brief, within one bound on its size, and hires no one if it can't.

**Test.** `what_cannot_be_sent_is_done_without_workers` in the cluster tests' `whole_definitions.rs`, which failed before the fix.

**Cost.** Such tables are loaded and indexed by one thread.
