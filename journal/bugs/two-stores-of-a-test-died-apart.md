# Two tests took a harmless `accept-loss` for a loss

Area: backups. Kind: loss. Outcome: no bug.

Found by CI on a loaded machine. Two tests of `accepting_loss` killed two stores and gave them up, and the backup began no new series.

**Cause.** The tests killed one store, waited until it was gone, and then killed the other. That wait took over 30 s. Meanwhile the cluster made the first store's copies anew.
So the two shared no slice, nothing could be lost, and `accept-loss` rightly made no leap. The logs show no new epoch. Our first guess, that the backup had missed a leap, was wrong.

**Fix.** The tests pause both stores before they kill either. With 35 s put between the kills, both failed as in CI without the pause, and passed with it.
