# A thousand restarts passed for an accepted loss

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. After a crash loop while the backup was away, it said that the cluster had accepted a loss, and gave up the spool.

**Cause.** It took any 2,048 epochs for the leap that `accept-loss` makes.

**Fix.** It asks the control plane for the name of the last leap, and notes that in the cluster with an epoch. A cluster without one, or with one that was noted before the series' end, has lost nothing.
The step in the epochs decides only for a leap that no backup had noted by then, such as one under 0.6. The change feed still goes by the step, if its capture has not run for all those epochs. That costs a consumer without a position one needless error.

Test: `accepting_loss::many_epochs_are_no_loss_before_one_or_after`. Cost: one question to the stores in each epoch.
