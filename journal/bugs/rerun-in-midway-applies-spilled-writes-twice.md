# A batch that had spilled and was run again credited its accounts twice

Area: fast-paths. Kind: wrong. Outcome: fixed.

`rerun_in_midway_applies_spilled_writes_twice.py` showed it, with default settings and no fault. In an open READ COMMITTED transaction a function
credited 100,000 accounts, and then read a table that another connection had just indexed. 38,144 accounts were credited twice, and that was committed.

**Cause.** A rollback to a savepoint and a return to a rerun point each had their own list of what to undo. The second left out the spilled writes, so the second
run read the first one's intents as its own. It also cut the list of touched slots at a length that a spill may have changed.

**Fix.** Both go through `Transaction::undo`, which lands the batches and takes back spilled steps.

**Test.** `a_second_run_in_midway_does_not_see_what_the_first_has_spilled` in `cluster/reruns.rs`, seen to fail.

**Cost.** None.
