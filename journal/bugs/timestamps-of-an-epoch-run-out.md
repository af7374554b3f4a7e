# A cluster whose members never changed ran out of timestamps

Area: hangs. Kind: stop. Outcome: fixed.

Found by reading. An epoch has 2^44 timestamps, which last 70 to 100 days at a million transfers a second. Then an assertion ended the coordinator.

**Cause.** Only a change of members started an epoch.

**Fix.** The coordinator asks for the next epoch when half are used (`ControlCommand::NextEpoch`). It costs a comparison for each tick.

**Test.** One simulator seed in 23 has epochs of 500 timestamps, and `a_coordinator_starts_an_epoch_before_its_timestamps_run_out` requires that they are spent.
`a_spent_epoch_is_followed_by_one_with_the_same_members` covers the control plane. The assertion itself was never reached in a test.
