# The statements of a batch that ran again shared one timeout

Area: fast-paths. Kind: promise. Outcome: fixed.

Shown by `fast-paths/rerun_shares_one_timeout.py`.

**Cause.** No statement of a second run restarted `statement_timeout`, so that a statement could not have its time twice.

**Fix.** Only a statement that runs again alone keeps its deadline, and only until it ends. A run that has timed out still ends at once.

**Test.** `each_statement_of_a_batch_that_runs_again_has_its_own_timeout` in `cluster/shortcuts.rs`, which failed before.
