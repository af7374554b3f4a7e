# `clock_timestamp()` under a row's lock ran backward

Area: fast-paths. Kind: promise. Outcome: fixed.

Shown by `fast-paths/clock_runs_backward_on_hot_row.py`. Newly found beside it: the same after a plain increment, whose lock was only assumed.

**Cause.** The clock was read at once, before the row's earlier holders had read it.

**Fix.** The evaluator can't wait, so a transaction that reads the clock while it follows, or has assumed an increment, runs again with ordinary
locks (`ClockGuard`). Its first statement learns from that to stop guessing. Assumed inserts are claimed as for a draw.

**Test.** `the_clock_is_read_after_the_locks_of_earlier_statements` in `cluster/shortcuts.rs`, which failed before.

**Wrong guess.** Making it a function that may wait would have had every INSERT with such a default go row by row.

**Cost.** A transaction that reads `clock_timestamp()` after an increment, or on a hot row, loses the fast path. `now()` costs nothing.
