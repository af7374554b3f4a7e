# A lone client's sequence had a gap now and then

Area: sequences. Kind: promise. Outcome: fixed.

A function that updated a row and then drew an id skipped a value in 3 of about 100 runs on a busy machine. The function caught an exception, and we blamed that. One without a handler showed it too.

**Cause.** The value is drawn early, beside the row's lock. If the lock's answer came first and spoilt that value, the transaction drew again at once.
The first value was given back when it came, but the dispenser takes back only its last.

**Fix.** The second draw waits for the first one's answer (`node/src/transactions/drawing.rs`).

**Tests.** `a_value_that_is_wasted_before_it_has_come_leaves_no_gap`, and the case `undo` of `a_second_run_leaves_no_gap_and_keeps_its_place_in_the_queue`, which had been dropped for this.

**Cost.** The rest of a round trip that began with the lock's.

**Left.** Another transaction does not wait, nor does a second run that starts from nothing. Its draw can come between, and the wasted value is then a gap. To stop that would hold up all draws of a busy shard.
