# A transfer that was about to fail got 40P01 beside DDL

Area: locks. Kind: wrong. Outcome: fixed.

Found by the simulator (`--ranks`, seed 1058), before `second_guesses` was on.

**Cause.** It verified its premises by sharing its rows, and the definitions changed during that wait. Its second run inherited the shared reservations, and then waited to have a row to itself, as another did.

**Fix.** As after a ranked draw, the second run keeps the rows only if it can have them at once.

**Test.** That seed, and `sql/jobs/hatches.rs` in all others.
