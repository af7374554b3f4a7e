# A transaction that had waited for a row got a needless "the snapshot is too old"

Area: fast-paths. Kind: promise. Outcome: fixed.

It showed in one of some 450 seeds of the simulator with `--sql`. By hand: a transaction waits for a row, is turned away by a DELETE that is then rolled back, and runs again.
The second run waits some seconds for an earlier row. Another key of the first row's page was deleted during the first wait.

**Cause.** Only a running wait kept pages from forgetting deletions. Once the page had forgotten one, nothing could tell that the awaited row was still the same.
A wrong guess: dating the wait after what the leaf had forgotten changes nothing, as it is later already.

**Fix.** A transaction that is turned away keeps those marks until it ends, and hands that on to its next run (`Request::KeepMarks`).

**Test.** `replaced_rows::a_waiter_that_comes_back_late_is_not_confused_by_other_deletions`.
