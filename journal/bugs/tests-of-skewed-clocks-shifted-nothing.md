# The tests of skewed clocks shifted nothing

Area: fast-paths. Kind: promise. Outcome: fixed.

Found by a review: a new test of [times across a switchover](ids-and-times-across-a-change-of-sites.md) passed without its fix.

**Cause.** SQL had come to read the time of day from the kernel's vDSO itself, past the C library that `faketime` replaces. So all nodes in `clock_order.rs` had the same clock.

**Fix.** It reads through the standard library again.

**Test.** `failovers::no_time_goes_back_at_a_switchover` first checks that the clock is ahead.

**Cost.** One more function call for each reading, which was not measured.
