# Under lazy increments, a deadlock of advisory locks got 40001

Area: locks. Kind: promise. Outcome: fixed.

A tester found that a handler for 40P01 missed it.

**Cause.** Every deadlock of a lazy transaction was renamed, since taking locks ahead of a turn may have made it.

**Fix.** A victim that has or awaits an advisory lock gets 40P01. Others still get 40001, as the manual has promised. The victim does not know the whole cycle, so one that holds an advisory lock gets 40P01 for a cycle of rows too.

**Test.** `a_deadlock_through_an_advisory_lock_keeps_its_name`. It costs nothing.
