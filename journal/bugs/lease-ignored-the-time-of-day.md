# A paused machine served old reads though its time of day had been set right

Area: stalls. Kind: wrong. Outcome: fixed.

An independent test of stalls found it (`stalls/paused_machine_serves_stale_reads.py`). An evicted node resumed, and gave a balance from before the last commit.

**Cause.** The lease ran by the uptime alone, which had stood still.

**Fix.** Before each input a shard compares the two clocks. If the time of day has gained over 2 ms, its lease ends, and only a renewal that was sent later makes a new one.
The supervisor and the voters don't look at the time of day, so a step neither evicts nor extends.

**Test.** `after_its_clock_has_stood_still_a_shard_trusts_only_a_later_renewal`, the tests in `lost_time.rs`, and the script's case `control_with_the_day_set_right`.

**Cost.** One more reading of a clock for each input. After a step forward, answers wait some 40 ms for a renewal. Through 55 steps of up to 19 years, both ways, two nodes under load gave no error, and the longest wait was 84 ms.

**Not covered.** The time until the time of day is set right, which [confirmations](../clocks-that-stop.md) cover.
