# A frozen backup dropped the moments of its outage

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. If the backup was frozen while it awaited a snapshot, `restore --at` refused every moment until it woke.

**Cause.** A node's moment was kept only if it was asked for after the backup's last was answered. That answer came at the end of the outage.

**Fix.** It need only be asked for after the backup's last was, which is all that keeps the two clocks in order.

Test: `moments::tests::a_request_that_straddles_a_hole_does_not_fill_it`. Cost: none.
