# `clock_timestamp()` went backwards from one holder of a row to the next

Area: fast-paths. Kind: wrong. Outcome: fixed.

A test with one node's clock 20 ms behind found it, `locks/clock_goes_back_under_a_lock.py`: half of an account's postings had an earlier time than the one before.

**Cause.** Each node gave out its own machine's time.

**Fix.** Each frame between nodes carries the latest time that SQL has read, and a node gives out none that is earlier (`transport/time_of_day.rs`).
Sending the time with each release, install, offer and handover instead would have had to find every way by which a row changes hands.

A lead of over five seconds is not followed, or one clock that was set wrongly would stop the others for as long.
And the time was in no log, so a reading was forgotten if its node died before it had sent another frame. Killing that node just after its commit did not show this,
but a restart of all nodes did, [until the logs had it too](clock-went-back-after-a-full-restart.md).

**Test.** `clock_order.rs` in the cluster tests.

**Cost.** Eight bytes in each frame. On a node that is behind, `clock_timestamp()` may nearly stand still for as long as the clocks differ.
