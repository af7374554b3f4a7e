# The clock was read ahead of an earlier insert's locks

Area: fast-paths. Kind: promise. Outcome: fixed.

Newly found, as a sibling of `clock_runs_backward_on_hot_row`. A transaction inserted a row with a foreign key, and then read `clock_timestamp()`.
If the key or the parent was held, the time was earlier than one that the holder had taken.

**Cause.** Inserts are checked afterwards (`Claim::Late`) only if nothing else is assumed, and only under READ COMMITTED. Otherwise nothing was done.

**Fix.** A transaction that reads the clock with assumptions that it can't leave behind runs again without guessing, as one with an increment does.
So does one that reads the `statement_timestamp()` of a statement which began ahead of any assumption.

**Cost.** Such transactions lose the fast path. `now()` is not affected.

**Test.** `the_clock_is_read_after_the_locks_of_an_earlier_insert` in `cluster/shortcuts.rs`.
