# `now()` was before an earlier `clock_timestamp()` of its session

Area: fast-paths. Kind: wrong. Outcome: fixed.

A test of [an earlier fix](clock-goes-back-under-a-lock.md) found it, `now_is_before_an_earlier_clock_timestamp.py`: on a node that was 50 ms behind,
`opened <= now()` missed the session's own row 30 times of 30.

**Cause.** Only `clock_timestamp()` was moved forward to the latest time that the node had heard of.

**Fix.** The starts of statements and transactions are too, also at Bind and after a procedure's COMMIT (`Session::start_time`). While the clock stands still, each of a session's
gets a microsecond more. The machine's own readings for them are not sent on, or any statement on a machine with a wrong clock would end the order for all.
Durations still go by the machine's clock.

**Test.** `clock_order.rs` in the cluster tests. **Cost.** One atomic read for each statement. On a node that is behind, two sessions may get the same `now()`.
