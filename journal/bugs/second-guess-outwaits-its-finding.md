# A second guess found a row that was inserted during its wait

Area: locks. Kind: wrong. Outcome: fixed.

Only with `second_guesses`, while that was off by default. A request missed a row, waited for another, and then updated the first, which the holder had inserted. It could also lose its place, and a debit did not wait for an open credit.

**Cause.** That the row was missing was checked only at the commit, and nothing kept the request from waiting before then.

**Fix.** It runs again before it waits ([the design](../second-guesses.md#mended-and-on)).

**Tests.** `a_row_that_was_missing_before_a_wait_is_not_found_after_it` and `a_debit_waits_for_whoever_could_fund_it` in the cluster tests, and `racing/failed-guard-before-a-wait.txt`.
