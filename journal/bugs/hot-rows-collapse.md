# Pipelined transfers collapsed at hot rows

Area: stalls. Kind: stop. Outcome: fixed.

With ordered ids, busy payers and long round trips, the rate fell to a few hundred a second within 30 s, and stayed there. Nothing had failed.

**Cause.** A transfer that had waited took its fee row exclusively, and a chain's writers gave up after a fixed time. Each made more of the waits that set it off.

**Fix.** [A waiter goes on assuming, and the limits follow the round trip.](../no-slow-mode.md)

**Test.** `the_rate_of_a_payday_lasts_in_the_first_seeds` in the simulator, whose planted bugs `waiter_assumes_nothing` and `chains_have_fixed_limits` bring each cause back.
