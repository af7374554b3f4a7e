# One clock that was far ahead ended the order of times on all nodes

Area: fast-paths. Kind: wrong. Outcome: fixed.

A review of [an earlier fix](clock-goes-back-under-a-lock.md) found it. After one `clock_timestamp()` on a node an hour ahead, times went backwards under a row's lock among the other nodes, for an hour.
A test of clocks, `one_fast_clock_makes_time_run_back_elsewhere.py`, showed that a lead of 5.5 s also made the others' times leap to and fro.

**Cause.** Every node stored the wrong time as the latest, did not follow it, and so followed none.

**Fix.** A node takes no time that is over five seconds ahead of its own clock, and forgets one that has become so.

**Cost.** A reading of the clock for each frame, once SQL has read a time.

**Test.** `clock_order::a_clock_that_is_far_ahead_does_not_end_the_order_of_the_others`.
