# A row that grew wide made a waiter forget its wait

Area: locks. Kind: wrong. Outcome: fixed.

A test of the bound on wide rows' locks found it: `refused_wide_lock_forgets_its_wait.py` and `refused_wide_lock_loses_its_turn.py`. An UPDATE changed a row that was inserted during its wait, or was overtaken.

**Cause.** A request that was refused for width gave back the row that it had waited for, and started afresh.

**Fix.** Once it has waited, no row is too wide. A recovery between the wait and the wide row brings the bound back, which was not tried.

**Cost.** The rest of such a request's rows come whatever their size.

**Test.** `wide_rows::a_row_that_grows_during_a_wait_does_not_make_the_waiter_take_a_new_one`.
