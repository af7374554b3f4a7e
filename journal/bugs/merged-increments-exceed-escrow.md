# Increments whose sum passes 10^24 could not be restored

Area: backups. Kind: loss. Outcome: fixed.

Listed without a script. A balance of -9e23 that twice gets 9e23 is within escrow's limits all along, but the sum of the two is not. The merged change
had two additions to one column, which escrow refuses.

Such a change now takes the ordinary path: the node locks the row, makes the edits in turn, and writes it.

Test: the second account of `takeovers::increments_that_no_owner_would_admit_together_are_applied`. On the old build the test fails, though either account would do that.
